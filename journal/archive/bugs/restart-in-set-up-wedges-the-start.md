# A restart during set-up waited for a ring that had gone

## How it showed

`restart_in_set_up_wedges_the_start`: rank 0 polled for half an hour, while the restarted others waited for it to join.

## Cause

A latecomer polled the first set-up ring's log, and took no answer for no news.

## Fix

It raises `JoinError` once nobody has answered for a minute, or a quarter of `join_timeout` if that is less. Its next start joins
the others.

## Test

`tests/test_set_up_that_is_given_up.py`.

## Cost

One more restart, which is **open**: `test_a_latecomer_to_a_set_up_that_dies_joins_the_next_one` is expected to fail. The script may already have
used answers of the dead set-up, which the next would not give it. Even a barrier that it has passed orders its work against lines that the others now run again.
So only a latecomer that waits in its very first call could join the next set-up. That was designed and not built: the call would have to change rings in its middle, and
still be repeatable after an interrupt, all to save one restart.

## Attack

The change was read, and no flaw was seen. No variant was run.
