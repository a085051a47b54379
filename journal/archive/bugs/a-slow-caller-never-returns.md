# A caller that never called `catch_up()` never returned

**Fixed.**

## How it showed

A worker that computed more slowly than the ring stepped, and only called `allreduce`, fell further behind for ever after one eviction.

## Cause

Each call gives it one missed step, and it asked for admission only once it was close.

## Fix

If it has computed a gradient for each of 16 missed steps and gained nothing, it asks for admission all the same. The ring then waits while it works off the rest.

## Test

`test_a_worker_that_never_catches_up_and_computes_slowly_is_waited_for`.

## Cost

The whole ring waits for as many of that worker's gradients as it is behind, up to `step_timeout` at a time. `catch_up()` avoids that, as the warning says.

## Attack

Only read, and its test repeated under load. Each wait shortens the lag, so the ring's stall ends. A caller that uses `catch_up()` is never judged.
