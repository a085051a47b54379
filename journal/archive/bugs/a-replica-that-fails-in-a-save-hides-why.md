# A replica whose save fails on one process did not say why

Nothing was lost.

## How it showed

In the check of the promises, the disk was full for one process of a replica, as it made the folder for `torch.distributed.checkpoint.save`. The other process waited for it in a collective, so the
replica exited and the next one wrote, as the guide says. But both raised only "w0 has closed its model, or was interrupted; restart it", and no log had the disk's error (`saves`, seed 822432934, with
`requeues=true deaths=6`). An earlier check met the same words once.

## Cause

`writing.together` keeps the failure until the processes have gathered their files. By then they have fallen out, so that gather raises in its place.

## Fix

The process logs its error before it falls out. Raising it would not do, since the replica may exit without an exception.

## Test

`a_replica_that_exits_in_a_save_says_what_failed` in `tests/pytorch/test_replica_saves.py`.

## Cost

One more line in the log of each process whose function fails.
