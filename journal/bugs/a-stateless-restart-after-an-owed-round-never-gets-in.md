# A stateless restart after an owed round never got in

**Fixed.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** One of two workers was killed while it saved. Every restart raised `JoinError`, and the survivor never stepped again.

**Cause.** A member offered a stateless joiner nothing while there was an owed sum, and the step that would have used that sum up waited for the joiner.

**Fix.** The member's core sends the owed sum in chunks, with no part for its caller.

**Test.** `test_a_stateless_joiner_is_given_the_sum[restart]`, and the script `a_restart_that_needs_no_model_is_given_the_owed_sum`.
