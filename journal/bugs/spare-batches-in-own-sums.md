# A script's own sums include the batches that it is given to replay with

**How it showed.** An epoch's metric covered more samples than the dataset has, after a pause, and after an uneven last
step.

**Cause.** The script's loop must run in every step, so a worker with nothing to give gets a copy of an old batch.

**Fix.** None. ringsum cannot see what a script adds up. Raising at a sum that follows a spare batch would end ordinary
jobs at their first fault, and an empty batch breaks most models.

**Test.** `test_a_scripts_own_sum_over_its_batches_has_each_sample_once`, in `tests/pytorch/test_right_data.py`.

**Cost.** None.

**Open.** The test is expected to fail. Add a batch to a metric only `if loader.counted:`.
