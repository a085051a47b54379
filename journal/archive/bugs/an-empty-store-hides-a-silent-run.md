# A run that the store has forgotten can get a rival

**Ended since.** A first launch [waits for any run that a new store may hide](../../a-name-serves-one-job.md), or for `ringsum init`. The account below is of the time before.

**Given up**, for newcomers that have never seen the run's view and a ring that is silent. Three other cases are fixed, and [later all in which a newcomer has any sign of the run](../../two-rings.md#a-new-run-on-an-empty-or-doubted-store).

**How it showed.** The coordinator restarts empty, and `workers` newcomers arrive before the ring has restored it. They begin at step 0.

**Cause.** They see just what a job's first workers see.

**Fix.** Of the cases in which somebody knows better:

- Newcomers that were waiting for a silent run forgot it when the store did, and began at once, with no word of its checkpoint. They now keep
  what they have seen, and wait on.
- A live ring told an empty store where it was only at its next steps, which may be minutes away. It now does at its first read, within 2 s.
- Newcomers that waited for the store to come back nearly always beat that read, since they ask ten times a second. In 8 tries of 8 they began a run
  beside a healthy ring. A host that has found the store down, and then empty, now waits 7 s, and in 8 tries of 8 was told of the ring.

**Why no more is possible.** Take a job's first launch, and a launch on fresh machines while the old ring is frozen and the coordinator has an
empty disk. The store, the newcomers' disks and every packet that they get are the same in both. The first must start, and the second must not.
To wait `RINGSUM_REPLACE_AFTER` at every empty store would hold up every `ringsum run` for ten minutes. A disk for the coordinator, or a look at the
residuals that old processes hold on the same machine, only moves the case to an empty disk or another machine; etcd is the store with a disk.
Newcomers that all arrive within the live ring's 2 s, and never saw the store down, also see a first launch. Only a wait at every start would stop them.
The frozen ring reads the store before its next step, and ends. One that is cut off stops when [its lease](a-cut-off-ring-gets-a-rival.md) does.

**Test.** `newcomers_go_on_waiting_for_a_silent_run_when_the_store_forgets_it` and `test_a_ring_between_two_steps_shows_an_empty_store_where_it_is`.
`newcomers_give_a_live_ring_time_to_find_a_store_that_has_come_back` and `test_newcomers_that_waited_for_the_store_do_not_replace_the_ring_that_it_forgot`.
`test_newcomers_do_not_replace_a_silent_run_that_the_store_has_forgotten` failed until then.
For the case that stays open, `test_no_launch_steps_beside_a_cut_off_run_that_the_store_has_forgotten` is expected to fail.

**Cost.** To restart the coordinator no longer cuts the newcomers' wait short. `RINGSUM_REPLACE_AFTER=0` does. A job whose workers start before its
store begins 7 s later.

**Attack.** Only read. The two launches do look the same, so the reason to give up is sound.

The 7 s were attacked later. A store whose name does not resolve while it is down, as under Kubernetes, was awaited before the rendezvous began, which so saw no
outage. That wait now counts, and is logged (`test_a_store_whose_name_did_not_resolve_was_down`). By reading, a store that flaps renews the 7 s only if it fails in
the very second in which they end, so one that loses its data again within them leaves the ring less.
A second reader took the fix out, and saw that test fail: the job began after 0.5 s.
