# A requeue waits 15 s for a silent host of the last rendezvous

**Fixed.** It stayed open for a host that had since restarted, until [lockstep](../../lockstep.md) stored each host's generation. Nothing was lost.

## How it showed

In the check of the promises, all workers were frozen a few seconds after their start, and new ones came with a higher `SLURM_RESTART_COUNT`, or with
`RINGSUM_REPLACE_AFTER=0`. The guarantees said that they need not wait. They waited for about 15 s, said that the host of the rendezvous did not answer, and then began (`saves`, seed 822432936,
with `requeues=true deaths=6`).

## Cause

The store keeps the name of the last rendezvous' host, however old the run is. A newcomer calls that host three times before it takes its place (`stay_enrolled`), and each call to a silent
machine must time out. Only a host asks whether the last run has ended. In the test, the whole start takes 19 s.

## Fix

If the scheduler or the operator has given the last run up, a newcomer takes the place of a host that the run's view lists, at once. Nor does it call that run's
members again within a second of their silence. It still calls them once, since a member of another Slurm job may answer.

A host that the view no longer lists looks like a newcomer that is busy, and is called three times as before. The store would have to say which run a host is to follow.

## Test

`test_a_requeued_job_does_not_wait_for_the_silent_host_of_its_last_rendezvous` and `a_requeued_job_calls_its_silent_machines_once`. Expected to fail:
`so_it_does_if_the_last_host_had_since_restarted`.

## Cost

A run that has been given up has one `heartbeat_timeout` in which to answer, and no longer six.

## Attack

Only read, and its tests repeated on busy cores. A host is matched by its process, so a newcomer of the same name is not displaced.
