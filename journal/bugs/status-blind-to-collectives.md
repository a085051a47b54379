# `ringsum status` says "stepping" while a collective waits for a hung worker

## How it showed

`status_green_while_stuck`.

## Cause

The status reports only who a step waits for.

## Fix

**Open.** Not yet tried.

## Test

Expected to fail, in `tests/test_status.py`: `test_a_worker_that_the_others_await_in_a_collective_is_named`.

## Cost

None.
