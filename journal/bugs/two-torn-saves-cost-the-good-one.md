# Two torn saves in a row cost the good one

**Open.**

**Found by.** A reading of the journal of 0.3.0.

**How it shows.** A function with no `check=` drops a write's error twice in a row, and each time the disk has room again before the function returns. No good save is left.

**Cause.** Only one earlier file is kept, and [nothing tells a torn file from a whole one](../confirming-a-save.md).

**Fix.** None was built. Keeping every unchecked save would fill the disk, and keeping the first would keep the least useful. `check=` avoids it.

**Test.** `test_two_torn_saves_in_a_row_cost_no_good_one` is expected to fail.
