# A warm start from another job's optimizer made too few steps, or none

**Fixed**, and so are the refusals of a command's own checkpoint that the fix caused. **Given up** where a warm start equals a resume.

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

A script that extends a run from its optimizer alone, by another command, must write `model.steps(model.step, stop)`. So must one that
resumes from an older checkpoint, which lacks the keys `ringsum_stop` and `ringsum_origin`.

## Attack

Making a `Loader` first does not get round the check. **Found and fixed:** `model.flush_at()` did,
since it read `model.step`: `test_a_warm_start_is_noticed_whatever_else_the_set_up_does`.

So did a script that only printed `model.step`, and so reading it no longer counts.

**New bugs, fixed:** the check refused honest resumes: with a longer stop, with a loop for each epoch, and after the last step's checkpoint.
The state now carries a checksum of the command that saved it: its line less the stop, the job's name and the first learning rates. What was saved after a run's only loop is a result, from which the same command may well mean to train as
many steps again, so that counts only if the store shows the run unfinished. Tests: `test_a_script_with_a_loop_for_each_epoch_resumes_from_its_optimizer`,
`test_a_job_that_died_after_its_last_steps_checkpoint_ends_from_its_optimizer`, `test_a_job_that_died_after_its_first_epochs_loop_resumes_from_its_optimizer`,
`test_only_a_commands_own_checkpoint_resumes_under_another_stop`, and the differential test's seeds 18 and 82, whose script is as it was again.

**That fix brought the wrong answer back, now fixed.** The same command resumed under any stop. So a fine-tune that was set up in a file, in the
environment or in the script made too few steps, with a warning and exit 0, if its checkpoint was from inside the loop or from a run that had ever been
resumed. Another stop now counts only if it is on the command line, or is that of the next of several loops, or the store shows the run unfinished. A
longer run whose stop is in a file is refused again, with the line to write: it shows the very same, and a wrong answer is worse. Tests:
`test_a_stop_that_the_command_line_does_not_give_may_be_another_jobs` and `test_a_script_with_a_loop_for_each_epoch_resumes_again_and_again`.

The last rule was attacked by reading only. A run that was once extended counts as one of several loops, so the same command resumes from its end
under any stop. That falls under what follows.

**Given up:** a warm start from a checkpoint under the very same stop shows ringsum what `train.py --resume` shows it. One whose command line
differs only in the stop shows what a longer run shows, and one from the end of the last of several loops shows what the next epoch does.
Each pair needs opposite answers, and an error would meet the ordinary one. Expected to fail:
`test_a_warm_start_under_the_same_stop_or_command_makes_all_its_steps` and, for a resume that is refused, `test_a_longer_run_resumes_if_its_stop_is_not_on_the_command_line`.
