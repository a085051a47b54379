# An accepted freeze undid a task's unfreezing

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** Freezing the embedding also froze the encoder again, which a task had thawed.

**Cause.** All of a model's flags were one value, which was replaced whole, and matched by position.

**Fix.** Flags are merged one by one, by name.

**Cost.** The state has the names of parameters and layers. A checkpoint of 0.2.0 lacks them, so it is refused if a task had moved a flag and the
number of layers has changed.

**Test.** `test_an_accepted_freeze_leaves_thawed_what_a_task_has_thawed`.
