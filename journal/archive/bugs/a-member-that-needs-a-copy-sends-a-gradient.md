# A member that needed a copy sent a gradient, and panicked

**Fixed.**

**How it showed.** At seed 8710104409, as "caught up in the middle of an attempt". With real workers it took only an interrupt while a restarted script's
model was fetched again, and then an `allreduce`. That panicked, or else the gradient of the spoilt model counted.

**Cause.** An attempt asked only that the member be at the ring's round. One that has just missed a rollback is, and so is one whose script has
written over its model. A gradient that it began between two calls left before the copy came.

**Fix.** No attempt takes a gradient while a copy is needed, and the ring counts that member as awaited. The call loads the copy, and raises `StaleGradient`.

**Test.** The script `a_member_that_needs_a_copy_sends_no_gradient`, and `test_a_gradient_does_not_count_while_an_interrupted_call_has_left_a_copy_to_fetch`.

**Cost.** None.

**Attack.** By reading, and with [the same jobs](a-stale-gradient-counts-after-an-interrupt.md). It held.
