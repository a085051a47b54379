# A running job with no `Collectives` passes for an ended one, so a restart may delete nothing

**Open.** A tester of the core found it by reading, and showed it with workers and store as separate processes. It passes with a `Collectives`, or with no deletion.

**How it shows.** A NumPy script removes its own old log before `join`. One worker is killed. Its restart waits at that line for `RINGSUM_JOIN_TIMEOUT`, and raises that the last run has ended, while the others train on (P36).

**Cause.** Only a `Collectives` publishes a set-up log, and `may_be_running` takes members that answer without one for gone. The keeper then waits for them to start again.

**A fix to try.** Have `yet_to_start` name no worker that is alive, as it does before the first step.

**Test.** `test_a_restart_may_delete_its_own_log_while_the_job_runs[False]`, expected to fail.
