# A job ended if the members of a short view died, though an evicted worker had the model

**Fixed**, unless that worker still needs an answer that only they had: [that is open](a-short-views-answers-die-with-it.md).

## How it showed

Two workers, and `min_workers=2`. One froze for 13 s in a barrier, woke, and worked on between steps. Then the other was killed, and its restart waited for a new run. Before there were [short views](refusing-firewall.md), the same job went on.

## Cause

The barrier went on in a view of one. Only a member could write the next view, and an evicted worker asked to come back only from a step's call.

## Fix

- A worker that lacks no step asks a short ring for admission whatever its caller is doing. It first passes the checks that a healthy ring demands, so that a broken link does not keep ending the ring's collectives.
- If every member of a short view has refused it for `heartbeat_timeout`, and its caller waits to step, it writes the next view, of itself alone. No step commits in a short view, so its model is the latest.

The swap decides between several such workers, and against members that live behind a firewall. It needs a store that has lost nothing, since the members may have admitted others and stepped. It answers no collective of that round, since the dead may have. So nothing gets two answers.

## Test

`test_a_job_outlives_the_members_of_a_short_view_if_an_evicted_worker_has_the_model`, `test_a_worker_that_wakes_between_steps_returns_to_a_short_view_and_outlives_it`, and the scripts `an_evicted_worker_takes_over_a_short_view_whose_members_are_dead` and `an_evicted_worker_returns_to_a_short_view_while_its_trainer_is_busy`, each with its planted bug.

## Cost

If a firewall refuses for longer than `heartbeat_timeout` after a short view, a worker that waits to step takes the ring from members that live but [cannot reach the store](a-firewall-passes-for-the-members-death.md). One of those that has a collective of that round still to make then raises.

## Attack

A firewall [took the view from a member that lived](a-firewall-passes-for-the-members-death.md). Twenty jobs of three or four processes ran for 70 to 150 s each, with a kill, a freeze or a refusing cut every 1.5 s, and some with a coordinator that came back empty. No collective or step had two answers. A store that is rolled back was only read for: one that shows no sign of it is [the known case](../../bugs/an-etcd-member-with-an-old-disk.md).
