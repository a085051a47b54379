# A timeline with a large limit aborted the process

## How it showed

`timeline_limit_aborts`.

## Cause

Room for all events was taken at once.

## Fix

At most a million are reserved, and the list grows beyond that.

## Test

`tests/test_small_numbers_and_limits.py`: `test_a_timeline_may_be_asked_to_keep_everything`.

## Cost

None.
