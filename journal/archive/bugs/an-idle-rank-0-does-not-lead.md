# An idle rank 0 does not lead

## How it showed

With no fault at all, rank 0 had one batch fewer than the others. Rank 1 led after each epoch's last step, the script's helper wrote only on rank 0,
and the job exited 0 with no file.

## Cause

The leader was the lowest rank that *counted* in the last step.

## Fix

Rank 0 leads whenever it is in the step's ring, with a gradient or without. So `is_leader` is `rank == 0` until rank 0 is lost.
In a job with no launcher's ranks, `w0` may be skipped for being late, so there the first that counted still leads.

## Test

`test_rank_0_leads_after_a_step_in_which_it_had_no_gradient` and `test_a_job_that_has_lost_nobody_is_led_by_rank_0_and_succeeds`.

## Cost

The leader may have had no batch in the step, so a loss of its own that it logs may be of a batch that did not count.
