# Closing anything in a signal's handler panicked during `join`

## How it showed

`close_in_handler_panics`.

## Cause

`join` ran handlers inside its Tokio runtime, where no other runtime may be dropped.

## Fix

It leaves the runtime to run them.

## Test

`tests/test_small_numbers_and_limits.py`: `test_a_signals_handler_may_close_things_while_a_worker_waits_to_join`.

## Cost

None.

## Attack

During `join`, handlers closed its own coordinator, joined and closed another job, and slept for 3 s
while the other worker arrived. One closed the ring in the middle of a step. None panicked or hung.
