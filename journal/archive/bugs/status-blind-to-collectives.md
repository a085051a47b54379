# `ringsum status` said "stepping" while a collective waited for a hung worker

**Fixed.**

## How it showed

`status_green_while_stuck`: 15 s after the last step there was no finding.

## Cause

The status reported only whom a step waits for. In a collective, only the late member's own thread knew.

## Fix

Once a collective has waited for 2 s, members pass along the tree the names of up to 32 workers that it waits for. So any member can tell an observer, which says "waiting" and names them.

## Test

`test_a_worker_that_the_others_await_in_a_collective_is_named`.

## Cost

One more small message on each link of the tree, five times a second, while a collective is slow. A job also shows as waiting while its writer saves. `--json` has the new field `awaited_in_collective`.

## Attack

Only read, and its test repeated under load. No answer and no eviction depends on the new message.
