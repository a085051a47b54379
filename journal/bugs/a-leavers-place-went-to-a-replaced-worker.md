# A leaver's place went to a worker that had been replaced

**Fixed. A fix caused it, and it was never released.**

**Found by.** An independent attempt to break the fixes of the ring.

**How it showed.** Two of five workers closed, and were replaced under new names. Two others then left. The three that remained still needed all three, and one death stopped the job.

**Cause.** Closed workers [now stay listed](../one-size.md), and each listed absentee was taken to hold a place. Replaced workers that had died did the same at 02a09384.

**Fix.** Each member that leaves lowers the size by one.

**Test.** `test_a_leavers_place_does_not_go_to_a_worker_that_has_been_replaced`, the script of that name, and the simulator's promise `quorum`.
