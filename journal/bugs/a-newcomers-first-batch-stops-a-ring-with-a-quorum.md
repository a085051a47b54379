# A newcomer's first batch stops a ring with a quorum

**Open.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** Under `join`, a newcomer took 24 s for its first gradient, and three healthy workers waited for all of it. The same delay in its tenth cost 2 s.

**Cause.** In a small ring, a new member consents to a skip only after a tenth of `step_timeout`.

**Fix.** None has been built yet.

**Test.** `test_a_newcomer_that_is_late_with_its_first_gradient_is_skipped` is expected to fail.
