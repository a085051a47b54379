# A resumed stateless job could not take a worker back

**Fixed.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** Four workers loaded an exact checkpoint. Two crashed before their first step, and were restarted. No step came in 40 s.

**Cause.** A member offered a stateless joiner nothing while there was an owed sum, and the step that would have used that sum up waited for the joiner.

**Fix.** The member's core sends the owed sum in chunks, with no part for its caller.

**Test.** `test_a_stateless_joiner_is_given_the_sum[restart after a load]`.
