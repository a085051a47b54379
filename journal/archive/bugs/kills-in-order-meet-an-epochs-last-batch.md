# Workers that were killed in order all held an epoch's last batch

**Fixed.**

**Found by.** An existing fault test, once epochs were no longer dealt ahead. No release had it.

**How it showed.** Four kills, a step apart, had a good batch dropped.

**Cause.** With all hands empty, a dead worker's cards went to the lowest seat, however they were shuffled.

**Fix.** A short deal after a loss begins half way round from the seat that was lost.

**Cost.** None.

**Test.** `test_workers_that_are_killed_in_order_take_no_batch_with_them`.
