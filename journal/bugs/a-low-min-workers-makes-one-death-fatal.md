# With a low `min_workers`, one death beside a lost store stops the job for good

**Open.**

**Found by.** A black-box check at 02a09384.

**How it showed.** Five workers had `min_workers=1`. The coordinator and one worker died together, and both restarted, the store empty. "The 4 of 5 members within reach cannot rule out a later" view, and no step came in 40 s. It did so in three runs of three. With the default quorum the job went on. A random run met it with `min_workers=2`, two deaths and etcd.

**Cause.** `quorum` in `succession.rs` needs all but `min_workers - 1` of the workers to acknowledge, whether the rest are dead or silent. The guarantees allow fewer than half to die, and apply `min_workers` only to those that go silent.

**Fix.** None was found that keeps to one side. A dead worker may have begun a later ring with newcomers, whose view the store has lost. A lower threshold would also keep `min_workers` survivors from going on while the store is sound. The default quorum avoids it.

**Test.** `test_a_ring_with_a_low_min_workers_restores_the_store_after_one_death` is expected to fail.
