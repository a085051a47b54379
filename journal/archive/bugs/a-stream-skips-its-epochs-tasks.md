# A stream skipped some epochs' tasks

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** In 12 epochs of three shards on four workers, a scheduler was stepped 9 times.

**Cause.** Several epochs ended in one round, and a task was due only once.

**Fix.** The epoch moves on by one at a time, and its tasks run before it moves again.

**Cost.** None.

**Test.** `test_each_epoch_has_its_tasks_though_a_stream_ends_several_in_one_step`.
