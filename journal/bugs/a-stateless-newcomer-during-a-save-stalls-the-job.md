# A stateless newcomer during a save stalled the job

**Fixed.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** Three workers saved after an owed round, and a fourth started meanwhile. The job stood still for its `join_timeout`, and it got `JoinError`.

**Cause.** A member offered a stateless joiner nothing while there was an owed sum, and the step that would have used that sum up waited for the joiner.

**Fix.** The member's core sends the owed sum in chunks, with no part for its caller.

**Cost.** The ring waits while one member sends one gradient's size in float32.

**Test.** `test_a_stateless_joiner_is_given_the_sum[newcomer]`. The simulator's jobs without a model now have owed sums too.
