# A rank's own shards miss or repeat samples after a resume on other workers

**Open.** The loader warns, and counts the rest of that epoch in `lost`.

**Found by.** The check of the promises on training.

**Cause.** With `is_whole=False`, each worker sees only the batches of its present rank and size. Which samples the old workers had taken cannot be listed.

**Not tried.** Saving the names of all samples taken would make the state as large as the epoch, and a stream's samples have no names. 0.1.0 set a sampler's `rank` and ran it again, which was a guess at its insides.
A sampler that lists all batches, with `is_whole=True`, resumes exactly on any number.

**Test.** `test_a_ranks_own_sampler_resumes_exactly_on_fewer_workers` is expected to fail.
