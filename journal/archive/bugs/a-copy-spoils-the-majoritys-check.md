# A member that has had a copy spoils the majority's check

**Ended:** a joiner no longer takes one member's word for a header. See [the design](../../loading-a-scripts-objects.md). What follows is from before that.

**Partly fixed.** [The fix for discards](a-discarded-step-returns-through-a-restart.md) caused it.

**Found by.** An independent check on real processes, with a flipped bit in one member's weights.

**How it showed.** After a restart, or a start with `same_start`, joiners said that healthy members differed. Where no header had a majority they took one member's word, and 8 of 8 got its flipped bit.

**Cause.** Members vote on a digest that covers their record of the last discard. A worker's first step after a copy wrote its number into that record, though nothing was discarded.

**Fix.** It no longer does, and a copy holds the record only if the step just before it was discarded.

**Left.** Until the step after a discard, a member that has yet to hear of it still differs from the rest. To leave the record out would lose the discard if its donor then died.

**Test.** `test_a_joiner_takes_nothing_from_two_that_differ_though_one_has_had_a_copy`. `test_a_joiner_takes_nothing_from_two_that_differ_though_one_has_yet_to_discard` is expected to fail.
