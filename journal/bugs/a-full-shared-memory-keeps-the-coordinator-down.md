# A full shared memory keeps the coordinator down

**Fixed.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** With `/dev/shm` full, the coordinator could not restart, and blamed its sound disk.

**Cause.** It required its seal there.

**Fix.** It goes on without one, and names the folder.

**Cost.** Its next start is doubted.

**Test.** `test_a_coordinator_that_cannot_write_its_seal_serves_its_disk_and_says_so`.
