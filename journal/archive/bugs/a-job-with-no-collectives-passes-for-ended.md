# A running job with no `Collectives` passes for an ended one, so a restart may delete nothing

**Open.** A tester of the core found it by reading, and showed it with workers and store as separate processes. It passes with a `Collectives`, or with no deletion.

**How it shows.** A NumPy script removes its own old log before `join`. One worker is killed. Its restart waits at that line for `RINGSUM_JOIN_TIMEOUT`, and raises that the last run has ended, while the others train on (P36).

**Cause.** Only a `Collectives` publishes a set-up log, and `may_be_running` takes members that answer without one for gone. The keeper then waits for them to start again.

**Tried, and undone.** `_yet_to_start` named no worker if a member answered a request for its status. The restart then removed its log and came back. But in the same script with `rmtree("out")` in its set-up,
it deleted the `best.npy` that the running job had written there, and exited 0. Without the change that restart raises, and the file stays. Such a job makes all its checkpoints itself and lists none,
so nothing tells them from a log. An error is better than a lost checkpoint, and it now names this case.

**Test.** `test_a_restart_may_delete_its_own_log_while_the_job_runs[False]`, expected to fail.
