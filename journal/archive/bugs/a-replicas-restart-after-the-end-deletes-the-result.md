# A replica that restarts after its job's end deletes the result, and the others exit 0

**Fixed.**

## How it showed

In the check of the promises (`saves`, seed 756646736), with four sharded replicas of two processes, and not under `ringsum run`. Replica 0's set-up called
`shutil.rmtree(out, ignore_errors=True)`. It was killed in the last step's save, and restarted. The other three saved the result, closed and exited 0. The restart's process 0
waited, [as it should](a-restart-after-the-end-deletes-the-result.md). Its process 1 deleted the result and the only checkpoint, and logged nothing.

## Cause

`_is_alone_after_the_end` in `keeping.py` takes a replica's process for a worker, in two places:

- It makes the worker's name from `RANK`, and not from `RINGSUM_REPLICA`. Process 1 of replica 0 asked about `w1`, which had closed, and so passed for the next job's worker.
  So does process 0 of any other replica, which is the one that a script's `RANK == 0` picks.
- `_has_met_over_gloo` takes the replica's own group for the whole job's, if a replica has as many processes as the job has replicas.

## To show it

The seed does not fix the timing. These do, with the helpers of `tests/test_restarts_after_the_end.py`, `RINGSUM_WORKERS=3`, and `CLEAR` as the restart:

| the run ended without | the restart has | the save |
|---|---|---|
| `w0` | `RINGSUM_REPLICA=0 RANK=0` | stays |
| `w0` | `RINGSUM_REPLICA=0 RANK=1` | **is deleted** |
| `w2` | `RINGSUM_REPLICA=2 RANK=0` | **is deleted** |
| `w0` | `RINGSUM_REPLICA=0 RANK=0`, in a Gloo group of 2 | stays |
| `w0` | `RINGSUM_REPLICA=0 RANK=0`, in a Gloo group of 3 | **is deleted** |

## Fix

An attack had found the same two gaps, and 4c04e49 names the worker by its replica, and lets no replica's group count as the job's. The five cases above now keep
their save. The tests are in `tests/test_restarts_after_the_end.py`, as `test_a_lone_replicas_own_gloo_group_is_no_company`.
