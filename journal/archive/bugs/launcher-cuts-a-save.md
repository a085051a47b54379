# `ringsum run` killed a preempted job in the middle of its save

## How it showed

`launcher_sigterm_cuts_save`: half a checkpoint was left.

## Cause

Any signal unwound the launcher, which killed its workers after 3 s.

## Fix

It passes SIGTERM on, restarts nobody, keeps the store, and waits for `--grace` or a second signal.

## Test

`tests/test_launcher_endings.py`: `test_a_preempted_job_has_time_to_save_and_is_not_restarted`.

## Cost

Workers that ignore SIGTERM now last 30 minutes, unless it is sent again.

## Attack

SIGHUP, and a replica of two processes, had time to save.

**Found and fixed:** under `sh -c 'python train.py; echo done'`, or with `| tee`, the shell died of
SIGTERM and its group was killed at once, in the middle of the save. A worker that has been asked to
stop now lasts until its whole group has ended, or the grace has:
`test_a_script_has_time_to_save_though_its_shell_has_died_of_the_signal`.
