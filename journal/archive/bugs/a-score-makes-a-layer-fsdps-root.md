# A sharded job that was paused in an evaluation could not resume

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** Training raised "already been lazily initialized", at every relaunch.

**Cause.** The score ran first and called only the encoder, which FSDP took for the root.

**Fix.** The outermost sharded modules are made roots before any work.

**Cost.** One more private name of PyTorch's.

**Test.** `test_a_sharded_launch_may_begin_with_a_score_that_calls_only_a_part_of_the_model`.
