# One kill made batches of one sample, which ended every worker

**How it showed.** After a kill in an epoch's last step, BatchNorm raised on all 7 others. With `drop_last=True` a kill
elsewhere gave batches of 7 for 8.

**Cause.** A dead worker's samples were spread two to a worker, whatever the accumulation, and lost ones were shared out
evenly, whatever `drop_last` said.

**Fix.** With `drop_last` they go out as full batches. Without it they are spread no thinner than two to a batch. After
two deaths they go in pairs, and only after a third may a sample be alone. Giving it a copy of itself was tried and
undone: a loss that is a sum counts it twice, and a script that cannot bear a batch of one has to say `drop_last`
anyway.

**Test.** `test_one_kill_makes_no_batch_of_one_and_with_drop_last_only_full_ones`,
`test_with_drop_last_a_bad_sample_is_found_with_full_batches`, in `tests/pytorch/test_right_data.py`.

**Cost.** A bad sample takes a death or two more to find. With `drop_last`, a remainder that fills no whole share, as
after a drop or a resume with another batch size, is filled with repeats and weighs less.

**Attack.** 2,500 random sizes were dealt with no fault, one and two. No sample came twice, was missed or was dropped.
In small jobs a fault could leave a last step with a batch of one. That step now shares with the one before:
`test_one_kill_in_a_small_job_makes_no_batch_of_one`, in `tests/pytorch/test_right_data_variants.py`. It can still
happen with a batch size of 3. With `drop_last` and accumulation, an epoch's last step had short batches even
without a fault, if its batches did not fill whole steps. That has since been fixed: `test_with_drop_last_and_accumulation_every_batch_is_full`.
