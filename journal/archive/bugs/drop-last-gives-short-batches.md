# With drop_last and accumulation, an epoch's last step had short batches

**Fixed.**

**How it showed.** With no fault, 88 samples in batches of 8 and an accumulation of 3 ended with batches of 6, 5 and 5.

**Cause.** The last step's samples were spread over all of its micro-batches.

**Fix.** They stay whole batches. A worker with too few begins with repeats, which are [taken
back](short-last-step-counts-batches-twice.md).

**Test.** `test_with_drop_last_and_accumulation_every_batch_is_full` in `tests/pytorch/test_right_data_variants.py`, and
`test_with_drop_last_a_short_last_step_has_full_batches_and_counts_each_once` in `test_spare_batches.py`.

**Cost.** That step's gradient is smaller, as under DDP. A script that makes one pass of all of a step's batches now
keeps some repeats there.
