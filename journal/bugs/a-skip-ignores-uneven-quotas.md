# A rollback's skip ignores uneven quotas

**Fixed.**

**Found by.** A black-box check at 02a09384.

**How it showed.** A job had `batches_per_step=40`, and one of two workers was four times slower. After `ringsum rollback 20 --skip-batches 40`, it trained on 9 of the 40 batches of step 21 again. With equal quotas the skip is exact.

**Cause.** `Ledger.skip_indexed` took cards slot by slot, from all seats alike. The seats would have played them by their quotas, which follow their speeds.

**Fix.** It first takes the cards within each seat's saved quota.

**Test.** `test_a_skip_passes_over_the_next_steps_batches_though_a_worker_is_slow`.
