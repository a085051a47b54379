# A short ring had nobody to name

**Fixed.**

**Found by.** The simulator, in four of 30,000 schedules of fleets. Its operator was then made to start a worker.

**How it showed.** A lost store left a ring short. Its missing workers had closed or been written off, so `ringsum hosts --gone` could name none, and it waited for a new worker.

**Cause.** A view without a quorum struck absentees off, and could not lower the size.

**Fix.** Such a view keeps them listed. See [one size](../one-size.md).

**Test.** `one_side_commits_however_a_fleet_is_resized_and_whoever_is_said_to_be_gone`, whose operator starts no such worker any more.
