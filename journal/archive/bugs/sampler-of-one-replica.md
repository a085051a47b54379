# A DistributedSampler over a shard was taken for one over the whole dataset

**How it showed.** Each of 4 workers had its own shard under `DistributedSampler(shard, 1, 0)`. A quarter of the samples
was trained on, in silence.

**Cause.** Any `DistributedSampler` turned the check for shards off, and its rank and size were never read.

**Fix.** The first workers' samplers must have distinct ranks and the job's size. Otherwise the Loader raises when it is
made, unless `is_whole=` says what is meant.

**Test.** `test_distributed_samplers_that_are_not_the_jobs_are_refused_unless_told`, in
`tests/pytorch/test_right_data.py`.

**Cost.** Such a script must add `is_whole=`.

**Attack.** Read, and no way round it was found. No variant was run for it alone, only random scripts under random
faults.
