# A requeue of a run that had just begun waits 15 s

**Open.** Nothing is lost.

## How it showed

In the check of the promises, all workers were frozen a few seconds after their start, and new ones came with a higher `SLURM_RESTART_COUNT`, or with
`RINGSUM_REPLACE_AFTER=0`. The guarantees say that they need not wait. They waited for about 15 s, said that the host of the rendezvous did not answer, and then began (`saves`, seed 822432936,
with `requeues=true deaths=6`).

## Cause

By their log, they first try the frozen run's host, whose entry is still in the store. The code has not been read.
