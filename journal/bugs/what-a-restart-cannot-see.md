# A restart repeats the set-up's deletions, and lacks the script's variables

## How it showed

The documents admitted three silent harms. A restarted rank 0 deletes again what its set-up deletes, even a confirmed save. A
variable that is not tracked starts afresh. And a sum that is divided by `world_size` is too small while a worker is gone.

## Cause

They are lines of the script's own, which ringsum does not see.

## Fix

**Open.** No fix has been tried yet. `ringsum drill` looks for all three.

## Test

Expected to fail: the three tests of `tests/pytorch/test_what_a_restart_cannot_see.py`.

## Cost

None.
