# A restart lacks the script's variables, and `world_size` counts the dead

**Given up:** no fix is possible for either. The deletions that were listed here are in [a file of their own](a-restart-deletes-a-save.md).

## How it showed

A variable that is not tracked starts afresh on a restarted worker. A sum that is divided by `world_size` is too small while a worker is gone.

## Cause

They are lines of the script's own, which ringsum does not see.

## Fix

**Variables.** A best loss that only rank 0 keeps, or a worker's own generator, dies with its process, and no other has it. Nor can the
others' be copied: `seen += len(batch)` is the job's count in one script and this worker's own in the next, with equal values on all while
batches are full. The first needs a donor's value, and the second its own. An error for any variable that changes in the loop would meet every script, for its `loss`.

**The sum.** `all_reduce(x); x / world_size` and `all_reduce(count)` make the same call with the same values. The first needs the sum scaled up for
the dead, and the second must not have it. Nor can `get_world_size()` shrink: scripts read it once, before any fault, and use it to cut
`data[rank::world_size]`, which would then overlap. An error in every sum that lacks a worker would end the jobs that sum a count beside
their total, which are right and are promised to survive.

`ringsum drill` looks for both.

## Test

Expected to fail: the last two tests of `tests/pytorch/test_what_a_restart_cannot_see.py`.

## Cost

None.
