# A closed worker's place was kept for ever

**Fixed.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** Two of five workers called `close()`. Long after `write_off_after` the quorum was still 3, so one death stopped the job. `ringsum hosts --gone` knew no such worker.

**Cause.** The view struck a closed worker off at once and kept its place, so no timer was left to free it.

**Fix.** It stays listed, with its residual written off, until `write_off_after`. See [one size](../one-size.md).

**Cost.** One more view change, `write_off_after` later.

**Test.** `test_the_places_of_workers_that_have_closed_are_given_up_in_time`, and the simulator's promise `quorum`.
