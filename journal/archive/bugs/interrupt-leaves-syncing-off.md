# An interrupt in `no_sync()` left syncing off

**Fixed.**

## How it showed

After a Ctrl-C at the block's end, every later backward pass only accumulated, and the next update raised.

## Cause

The flag was set through `nn.Module.__setattr__`, which is written in Python, and so can be interrupted.

## Fix

It is written straight to the wrapper's `__dict__`, inside the `try`.

## Test

`test_an_interrupt_at_any_call_in_no_sync_leaves_syncing_on`.

## Cost

None.
