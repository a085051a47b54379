# An evaluation scored each rank's own part

**Fixed**, but **open** for an evaluation with no loader processes, if other data has some or is a stream.

**Found by.** A model that tried `Job` as a user would.

**How it showed.** It scored 32 of 64 items.

**Cause.** A dataset of the script's class was compared only by its length.

**Fix.** Its items are sampled too, and compared when a worker takes a copy. A later launch may still change them.

**Tried** for an evaluation with no loader processes. Trials found that each way gave a correct script wrong items, so that data is not sampled, as in 0.2.0.

- In the worker: a file that the first read opened was then shared by all loaders, also those of a stream's own `DataLoader`.
- In a fork: it moved the offset of a file that the worker had open, behind its buffer, and 1,841 of 2,000 items were wrong. Putting offsets back would not cover a connection.
- In a fork that reopened each file and closed connections: it needs a time limit, since such data may hang in a fork. That killed a read which was filling a cache, and 86 of 100 items were scored.

**Cost.** Reading that sample at each launch. A loader's read that hangs there is waited for ten minutes.

**Test.** `test_an_evaluations_dataset_that_keeps_its_ranks_part_is_refused_before_any_step`. One case of `test_a_ranks_part_of_an_evaluation_is_refused_where_training_has_loaders` is expected to fail.
These guard against the first two attempts: `test_an_evaluations_sample_opens_no_file_that_loader_processes_would_share`, `test_an_evaluations_sample_opens_nothing_that_a_streams_own_loader_would_inherit`,
`test_an_evaluation_without_loaders_keeps_its_open_file_to_itself`, `test_an_evaluations_sample_sends_nothing_on_the_workers_connection`.
