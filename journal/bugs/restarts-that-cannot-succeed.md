# Two kinds of script can never restart a worker, and are only warned

## How it showed

`rotated_checkpoint_bars_every_restart`, `restart_can_never_return` and `gloo_restart_hangs`.

## Cause

A restarted worker is given the path that set-up first broadcast, which may have been rotated away. And it cannot join a Gloo or
NCCL group.

## Fix

**Open.** Not yet tried. Each wants an error before the first step, which must not refuse a script that broadcasts the path of a
lasting file.

## Test

Expected to fail: both tests of `tests/pytorch/test_restarts_in_set_up.py`.

## Cost

None.
