# A rank's own batches missed samples after a resume on other workers

**Now.** Ended by [the rule for a framework's resume](../../the-frameworks-resume-is-its-own.md): such a resume is refused.

**Found by.** The check of the promises on training.

**How it showed.** With lhotse's `DynamicBucketingSampler`, 11 of 12 resumes missed some of 150 cuts, and the worst 36. The loader warned.

**Cause.** Each worker saw only the batches of its present rank and size. We had guessed that counting batches would do for lhotse, which hands them round by rank. But its choice of buckets depends on the size.

**Fix.** A sampler that shows its `rank` and `world_size`, and has no length, ends the epoch in its first order: copies with the old size list each worker's batches. They are used only if one gives the very batch that another rank had last, by the state's checksum. Otherwise the loader warns, as before.

**Cost.** Such a resume runs the sampler up to its place twice. A job that has shrunk k-fold runs k copies until the epoch ends, and at most 16. A state from that epoch has the key `dealt_for`.

**Still open.** Streams, and other samplers, among them lhotse's `BucketingSampler`, `ZipSampler` and `RoundRobinSampler`. A stream's samples have no names, and the new workers cannot run the old streams, so nothing can say which were taken.
For indices, a bitmap of those taken was weighed and not built. The state would grow with the dataset, an index may mean another sample on each rank, and what is left would be so uneven that the epoch outran its `len()`.

**Test.** `test_each_cut_counts_once_through_resumes_on_other_workers`. `test_a_ranks_own_sampler_resumes_exactly_on_fewer_workers` is expected to fail.
