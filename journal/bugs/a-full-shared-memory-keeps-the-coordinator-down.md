# A full `/dev/shm` kept the coordinator down

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** `ringsum coordinator --data-dir` could not restart, and blamed its sound disk. The next death stopped the job.

**Cause.** It needed to write a seal of 40 bytes to shared memory.

**Fix.** It serves without the seal, and names the folder. Its next start then doubts its data.

**Test.** `test_a_coordinator_serves_though_it_cannot_write_to_shared_memory`.
