# Lightning threw away the loader's place when it resumed on other workers

**Fixed.** A tester of the clients found it.

**How it showed.** Saved half way through the second epoch on 2 workers and resumed on 3, a run skipped a quarter of that epoch. From 3 to 2 it repeated a sixth. After a stop in
mid-epoch it skipped the rest, on the same workers too. There was no fault and no warning.

**Cause.** The loader's count of steps must be Lightning's epoch times today's length, plus its position. Where the loaded count was another, the loader was set as for a checkpoint
without its state, and so forgot its place, what faults still owed, and the dropped samples.

**Fix.** Only the count changes. The data's epochs then end at other steps than Lightning's, as they do after a fault.

**Test.** `test_a_frameworks_count_does_not_move_the_place_that_was_loaded` in `tests/pytorch/test_place_in_the_data.py`.

**Cost.** Lightning still decides how many steps are left. So its last epoch may lack as much as the data lags, which is logged, or may begin on one more. Where DDP would skip the rest of
an epoch that was stopped, ringsum trains on it. Under `limit_train_batches`, a resume in the next epoch still begins that one afresh.

**Checked** by another, who read the last fix and ran its test on a busy machine, but tried no new script. That found nothing.
