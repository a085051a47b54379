# SIGTERM to every process hung `ringsum run`, and leaked shared memory

## How it showed

`launcher_hangs_when_all_get_sigterm`.

## Cause

The janitor died of it, and writing to it then ended the thread that reaps workers.

## Fix

The janitor ignores such signals, and the launcher can do without it.

## Test

`tests/test_launcher_endings.py`: `test_a_signal_to_every_process_ends_the_job_and_leaves_nothing`.

## Cost

None.

## Attack

The change was read, and no flaw was seen. No variant was run.
