# The doctor passed a port that was taken, and a `state_dir` that was a file

## How it showed

It graded both ok and exited 0, and every worker then failed in `join`.

## Cause

It looked at names, and tried nothing.

## Fix

It listens on `RINGSUM_LISTEN` for a moment, and makes and locks a file in the `state_dir`. It also
names links and other users' files that have a residual's name.

## Test

`tests/test_doctor_tries.py`.

## Cost

With a fixed port, the doctor fails on a machine whose worker is running, and says so.

## Attack

Its checks were read against what a worker refuses. **Found and fixed:** it said nothing of a residual
that anyone may write to (`test_a_residual_that_anyone_may_write_to_is_named`). A file that cannot
stand in for a missing secret stops it with the worker's own error.
