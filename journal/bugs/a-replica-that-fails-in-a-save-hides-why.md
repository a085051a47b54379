# A replica whose save fails on one process does not say why

**Open.** Nothing is lost.

## How it showed

In the check of the promises, the disk was full for one process of a replica, as it made the folder for `torch.distributed.checkpoint.save`. The other process waited for it in a collective, so the
replica exited and the next one wrote, as the guide says. But both raised only "w0 has closed its model, or was interrupted; restart it", and no log had the disk's error (`saves`, seed 822432934, with
`requeues=true deaths=6`). An earlier check met the same words once.

## Cause

`writing.together` keeps the failure until the processes have gathered their files. By then they have fallen out, so that gather raises in its place.
