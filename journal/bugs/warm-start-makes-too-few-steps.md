# A warm start from another job's optimizer made too few steps, or none

## How it showed

`warm_start_makes_no_step`: `model.steps(30)` made 10 updates, and `model.steps(20)` none, with exit 0.

## Cause

The optimizer's state carries the step, and every load of one was taken for a resume.

## Fix

It now carries its loop's stop too. If the step comes from the optimizer alone, and the script has not set
`model.step`, a loop with another stop raises before its first step and gives both spellings. One with nothing to do fails at its
end. A warm start from the middle of a loop with the very same stop is still a resume: nothing tells the two apart.

## Test

`tests/pytorch/test_right_weights.py`: `test_another_jobs_optimizer_does_not_shorten_a_loop_in_silence`.

## Cost

A script that extends a run from its optimizer alone must write `model.steps(model.step, stop)`. So must one that resumes from an
older checkpoint, which lacks the new key `ringsum_stop`, and one that died after the checkpoint of its last step, or it exits 70.
The differential test's seeds 18 and 82 met the first and the last of these, and its script now gives a start there.

## Attack

Making a `Loader` first does not get round the check. **Found and fixed:** `model.flush_at()` did,
since it read `model.step`: `test_a_warm_start_is_noticed_whatever_else_the_set_up_does`.

So did a script that only printed `model.step`, and so reading it no longer counts. **Open:** a
script with one `model.steps(stop)` for each epoch is now refused when it resumes at an epoch's end
from its optimizer alone. Expected to fail:
`test_a_script_with_a_loop_for_each_epoch_resumes_from_its_optimizer`.

**Open,** from the review of the differential test's change: a job that died after the checkpoint of its last step, and resumes from its
optimizer alone, exits 70 on every try until its script gives a start. It cannot be told from a warm start with the same stop. The README's
known issues lack it, and I found no test of a stop that equals the saved step: `test_a_job_fails_if_a_warm_start_leaves_it_no_step` has a smaller one.
