# A loader process was killed inside its read

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** A dataset's `multiprocessing.Lock` stayed taken at an epoch's end. A cache file could be torn likewise.

**Cause.** Loaders read ahead into the next epoch, and were then killed.

**Fix.** A loader finishes its read and closes its shards, also when its worker dies. It is killed after 10 s.

**Cost.** A job's end may wait that long.

**Test.** `test_a_loader_process_finishes_the_read_that_it_has_begun`.
