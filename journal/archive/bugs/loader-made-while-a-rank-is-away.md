# A worker that was away while the Loader was made lost its data

**How it showed.** Rank 2 of 4 was killed between `DataParallel(...)` and `Loader(...)`. A quarter of the data, or after
a restart the first batch of its lane, was missed in every epoch, with `lost` at 0.

**Cause.** The job's first workers were taken to be those that answered the Loader's one gather. A ranked sampler then
seemed to be for another size, and the absent rank had no lane.

**Fix.** The gather carries the job's number of first workers, and the absent ones get their lanes and their places in
`len(loader)`. Every worker tries to name rank 0's batches, and not its neighbour's, so that any two show that the
sampler follows its rank. A newcomer's own lane starts at its first batch in each later epoch.

**Test.** `test_a_worker_that_is_away_while_the_loader_is_made_keeps_its_data`, in `tests/pytorch/test_right_data.py`.

**Cost.** If only one worker of several is there, and its sampler has no rank, nothing tells a whole sampler from a
shard. That raises before the first step, unless `is_whole=` is given.

**Attack.** Read, and no way round it was found. No variant was run for it alone, only random scripts under random
faults.
