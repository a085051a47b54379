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

## Attack

Limits of 0, 1, 2^63 - 1 and 2^64 - 1 worked. 2^64, -1 and a float raised an ordinary exception, and the
ring went on.
