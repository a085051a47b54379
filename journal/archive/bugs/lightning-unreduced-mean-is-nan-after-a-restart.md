# A Lightning mean that is not reduced was NaN after a restart

**How it showed.** A tester logged an epoch's mean with both `rank_zero_only` and `sync_dist`, and killed a worker in an epoch's last step. The restart logged NaN, and an early stop ended the job after 8 of 20 steps. Exit 0.

**Cause.** Every value with `sync_dist` was taken to be summed over the workers, and so was emptied after a replayed batch. With `rank_zero_only` Lightning does not sum it, so it was 0/0.

**Fix.** Such a value is treated as one without `sync_dist` (`is_reduced` in `lightning_logs.py`).

**Test.** `test_a_mean_that_is_not_reduced_is_a_number_after_a_restart`.

**Cost.** None. As without `sync_dist`, that worker's own mean counts the old batches that it is given as it replays.
