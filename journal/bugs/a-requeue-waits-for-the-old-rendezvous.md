# A requeue waits 15 s for a silent host of the last rendezvous

**Open.** Nothing is lost.

## How it showed

In the check of the promises, all workers were frozen a few seconds after their start, and new ones came with a higher `SLURM_RESTART_COUNT`, or with
`RINGSUM_REPLACE_AFTER=0`. The guarantees said that they need not wait. They waited for about 15 s, said that the host of the rendezvous did not answer, and then began (`saves`, seed 822432936,
with `requeues=true deaths=6`).

## Cause

The store keeps the name of the last rendezvous' host, however old the run is. A newcomer calls that host three times before it takes its place (`stay_enrolled`), and each call to a silent
machine must time out. Only a host asks whether the last run has ended. In the test, the whole start takes 19 s.

## Left to try

Take the place at once if the host is a member of a run that `has_ended`.

## Test

`test_a_requeued_job_does_not_wait_for_the_silent_host_of_its_last_rendezvous` in `tests/test_one_run.py`, which is expected to fail.
