# With `RINGSUM_START_OVER=1` left set, a restart after the job's end deletes its checkpoints

**Open. Lost data.** No fix has been tried. `test_a_restart_that_inherits_leave_to_start_over_deletes_no_save` is expected to fail.

## How it showed

In the check of the promises (`saves`, seed 756646891), not under `ringsum run`. The leader saved with `torch.save`, and rank 0's set-up cleared the folder. That rank was killed at step 123 of 150.
Its restart came to that line half a second after the others had ended, deleted the only checkpoint and the result, and logged nothing. The job exited 70, and said to resume from that checkpoint.

## Cause

By reading: the job had `RINGSUM_START_OVER=1`, which a script with its own files needs [after a death in its first save](a-death-in-the-first-save-bars-the-restart.md). A launcher gives a restart the same environment.
`_is_alone_after_the_end` in `keeping.py` takes the variable to mean that this is the next job, and so turns [the guard](a-restart-after-the-end-deletes-the-result.md) off.
That is meant, and `test_a_lone_restart_deletes_no_save_once_the_others_have_closed` expects it, but the known issues did not list it. This run was not repeated without the variable.

## Left to try

The run's note could say that the run itself began with that variable, which then would not tell its restart from the next job.

## Way round

Clear no folder in a script that is launched with it.
