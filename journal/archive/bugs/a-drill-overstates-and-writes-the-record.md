# A drill claims too much, and writes into the record

**Fixed.**

**Found by.** A trial of the operator's commands.

**How it showed.** A drill writes into the real record, and says that a script has passed whose second `Job` it never ran.

**Cause.** It replaced only the checkpoints and the log, and it ends a script in its first `Job`.

**Fix.** It replaces the record too, and says what it has covered. To find a later `Job` it would have to run what follows the first, which may publish an untrained model.

**Cost.** None.

**Test.** `test_a_drill_writes_nothing_into_the_record_that_the_environment_names`.
