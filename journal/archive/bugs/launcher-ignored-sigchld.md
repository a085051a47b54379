# `ringsum run` exited 0 under a parent that ignores SIGCHLD

## How it showed

`launcher_exit_0_if_sigchld_ignored`.

## Cause

The kernel reaped the workers, and Python reports 0 for a child that it cannot wait for.

## Fix

The supervisor puts the signal's default back.

## Test

`tests/test_launcher_endings.py`: `test_a_failure_is_seen_under_a_parent_that_ignores_sigchld`.

## Cost

None.

## Attack

The change was read, and no flaw was seen. No variant was run.
