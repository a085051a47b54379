# Newcomers started a second run beside a silent one

**How it showed.** A ring stood still for 20 s while `workers` newcomers or restarted workers looked for it. They began
a run at step 0, the first ring woke, both committed step 299, and all exited 0 (`newcomers_start_a_rival_run`,
`joiners_start_a_second_run`).

**Cause.** The rendezvous took one round of unanswered calls for the job's end, and a ring that was stepping ignored
another run's view.

**Fix.** `rendezvous/last_run.rs` lets the host replace a run only if its members have noted that they closed, Slurm has
requeued the job, all of them have refused connections for 5 s, or none has been heard for 600 s. Time for which the
host itself stood still does not count. Members that ended in the host's own process need no 5 s. A ring that reads
another run's view ends at once, and a member that wakes from a long pause stops its ring, so that the next step must
come through the store.

**Test.** `test_newcomers_wait_for_a_silent_run_and_join_it_when_it_wakes` and
`test_a_job_resumes_unattended_over_machines_that_stay_silent_and_fences_them`. The rendezvous simulator now leaves an
earlier run that is killed, finished, lost, hidden or closing, and `scripts/plant-bugs` has the old rule and six others
for it.

**Cost.** A whole job's restart takes 5 s more after kills, and 600 s more if an old member is silent, unless Slurm
requeued it. The view, the rendezvous's messages and the store's keys have changed. `close()` writes to the store, and
waits up to 2 s if that is down. The members of a large ring that close together may not all be noted, so a rerun can
wait for them. The simulator's bound on a start has grown by the wait that each kind of earlier run calls for.

**Attack.** Both reproducers say OK on the merged code. Reading the rule for Slurm found that a requeued task of an array
could not come back (`a-requeued-task-shuns-its-running-job.md`). The simulator's one bound of 24 s was far too wide for
three of its five cases, and each now has its own.
