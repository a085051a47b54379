# Interrupted leaves cost more than the bound on a leave

**Fixed.** `make faults` found it at 37393a0, once in 1,008 faults, in the lab of seed 11: 13 workers on 10 Mbit/s links.

**How it showed.** Three workers left together, and the next step came after 8.68 s, against a bound of 6.29 s and an allowance of 2 s. No answer was wrong.

**Cause,** from the logs. The lab's signals interrupted all three calls of `leave()`, the last after 2.5 s. Each worker then went with no flush, and was written off aloud. The ring changed twice,
and the flush that they had asked for was made from its start by the ten that stayed, in 6 s. The bound allows for one flush.

**Fix.** A leaver now [hands its residual over](../../handing-over-a-residual.md), and asks for no flush. The bound is unchanged.

**Test.** `test_no_flush_is_made_for_a_leaver_that_has_been_interrupted`.
