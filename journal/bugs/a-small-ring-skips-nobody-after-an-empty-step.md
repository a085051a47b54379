# A small ring skips nobody after a step with no gradients

**Fixed under `join`, and open for a `Job`'s evaluations.** Under `join`, [a step with no gradient waits for the late](steps-with-no-member-run-away.md).

**Found by.** Lab 32 of `make faults`.

**How it showed.** All five workers abstained from step 237, and a trainer stalled in step 238. The ring stood still for the whole `step_timeout` of 60 s.

**Cause.** A ring of under 34 skips only after a round in which most members had gradients, so that it waits for loaders that start, and for a `Job`'s tasks.

**Fix.** The attendance now tells whether some member has a gradient in this very round. If so, a late member is skipped after a tenth of `step_timeout`. A first fix guessed that from the round before the last, and failed after two empty ones.

**Left.** A round that has no gradient itself, and follows another, still waits. A task may rightly take minutes, and a ring that spun on without it would evict its worker. The first fix skipped in the second such round, and this one does not.

**Test.** `test_a_small_ring_skips_a_hung_script_before_a_short_step_timeout`.
