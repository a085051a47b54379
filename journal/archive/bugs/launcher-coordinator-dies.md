# `ringsum run` did not notice its coordinator's death

## How it showed

`launcher_coordinator_dies`: the next fault stopped the job for good.

## Cause

It waited only for workers.

## Fix

It says so, and starts the store's member again.

## Test

`tests/test_launcher_endings.py`: `test_a_coordinator_that_dies_is_started_again`.

## Cost

None.

## Attack

The change was read, and no flaw was seen. No variant was run.
