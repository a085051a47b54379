# A small ring skips nobody after a step with no gradients

**Partly fixed.**

**Found by.** Lab 32 of `make faults`.

**How it showed.** All five workers abstained from step 237, and a trainer stalled in step 238. The ring stood still for the whole `step_timeout` of 60 s.

**Cause.** A ring of under 34 skips only after a round in which most members had gradients, so that it waits for loaders that start, and for a `Job`'s tasks.

**Fix.** After one such round it now skips once it has waited a tenth of `step_timeout`. After two or more it still waits for good. A task may rightly take minutes, and a ring that spun on without it would evict its worker.

**Test.** `test_a_small_ring_skips_a_hung_script_before_a_short_step_timeout`, whose case of two empty steps is expected to fail.
