# A sick worker was its own second opinion

**Fixed.**

**Found by.** A model that ran jobs under faults.

**How it showed.** One worker of three lacked the data, and 7 of 12 shards were dropped.

**Cause.** A card could return to the worker that had failed on it, and any second failure dropped it.

**Fix.** The second must be another worker's, unless there is only one.

**Cost.** None.

**Test.** `test_a_worker_that_lacks_half_of_the_files_is_no_second_opinion_on_them`.
