# An evaluation scored each rank's own part

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** It scored 32 of 64 items.

**Cause.** A dataset of the script's class was compared only by its length.

**Fix.** Its items are sampled too, and compared when a worker takes a copy. A later launch may still change them. If the job has loader processes,
one of those reads the sample: a trial of the first fix found that a file which it had opened in the worker was then shared by all loaders.

**Cost.** Reading that sample at each launch.

**Test.** `test_an_evaluations_dataset_that_keeps_its_ranks_part_is_refused_before_any_step`.
