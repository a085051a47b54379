# A log that was full or blocked ended the job, or stopped its restarts

## How it showed

`launcher_dies_when_log_fails`, `launcher_ignores_sigterm_when_output_blocks`.

## Cause

The threads that reap and restart workers also wrote the log.

## Fix

A thread of its own writes it.

## Test

`tests/test_launcher_endings.py`: `test_a_full_log_does_not_end_the_job` and
`test_a_log_that_nobody_reads_does_not_stop_restarts`.

## Cost

Beyond 64 MB of unread lines the rest are dropped and counted. At the end, a reader that takes nothing for 5 s loses what is left.

## Attack

The change was read, and no flaw was seen. No variant was run.
