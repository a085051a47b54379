# An S3 folder hung loaders that use obstore

**Found by.** A review of the storage code, with a script on real jobs.

**How it showed.** Each loader hung in its first read, with no error.

**Cause.** The job's first request started obstore's process-wide runtime, whose threads a fork does not copy.

**Fix.** A helper process makes the requests. obstore has no way to reset its runtime, and a client in our own extension would add an HTTP stack to it.

**Cost.** One more process for each that uses an object store, and a copy of each file through a socket.

**Test.** `test_a_process_that_is_forked_after_a_save_can_use_obstore`.
