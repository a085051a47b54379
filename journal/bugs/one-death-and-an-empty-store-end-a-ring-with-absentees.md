# One death and an empty store ended a ring with absentees

**Fixed.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** One of three workers had been replaced under a new name. The coordinator and one worker then died, and the other two "cannot rule out a later" view.

**Cause.** A successor to a lost view needed more acknowledgements for each absentee, even for one whose place had been filled.

**Fix.** It goes by the job's size alone. See [one size](../one-size.md).

**Cost.** A replaced worker that returns can no longer help a minority past a silent majority.

**Test.** `test_a_replaced_worker_does_not_keep_two_of_three_from_restoring_a_store`, and the script `a_replaced_worker_costs_an_empty_store_no_survivor`.
