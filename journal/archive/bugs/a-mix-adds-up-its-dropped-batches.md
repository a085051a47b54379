# A mix added up its dropped batches over epochs

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** Epochs that lost 4 or 5 batches each ended a job with `max_dropped=20`.

**Cause.** A batch of a mix has its source's epoch, which was compared with the job's. Evaluations' drops counted too.

**Fix.** At an epoch's end a mix forgets the batches that it has passed. Each kind of data has its own count.

**Cost.** None.

**Test.** `test_a_mix_may_lose_max_dropped_in_each_of_the_jobs_epochs`.
