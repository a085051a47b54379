# Sampling cuts short the cache that an evaluation's `Stream` fills as it yields, so every score is of a few items

**Ended:** there is no sample any more. See [the design](../../comparing-data.md). What follows is from before that.

**Fixed for evaluations**, where a fix had caused it. **Open for training**, as in 0.2.0.

**Found by.** An independent attempt to break the latest fixes.

**How it showed.** A shard of six batches had two in its cache, and so in every later read.

**Cause.** The sample reads one batch and drops the generator.

**Fix.** The sampling of an evaluation's `Stream` was undone. The state now says which evaluations have had a score, so that their later outages are still waited out.

**Still open** for the one shard that is sampled of a training stream. Reading it to its end can take every worker a large part of an epoch, at each launch. Without the sample, a resume on other files would pass, which 0.2.0 refused.
By reading, the reads that tell an outage from a bad shard cut such a cache too, as does any kill.

**Cost.** As in 0.2.0, a rank's part of an evaluation's stream goes unnoticed, and a long outage before its first score ends the job.

**Test.** `test_a_launch_leaves_no_part_of_a_shard_in_a_cache_that_a_stream_fills_as_it_yields`. Its case `training` is expected to fail.
