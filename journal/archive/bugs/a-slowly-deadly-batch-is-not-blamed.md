# A batch that was slow to kill was passed on unblamed

**Fixed.**

**Found by.** A model that ran jobs under faults.

**How it showed.** It killed after 8 s, and six workers of six died.

**Cause.** A late worker's batch went to another, and a death was held only against what it then had.

**Fix.** The state has the batches that each worker was late with.

**Cost.** One more look at the ledger in a round, for each late worker.

**Test.** `test_a_batch_that_is_slow_to_kill_has_only_four_victims`.
