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
