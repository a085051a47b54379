# A script ran again for its export despite `--restarts 0`

**Fixed** for a lost host, and open for a drained one. A fix caused it.

**Found by.** An independent attempt to break the latest fixes.

**How it showed.** Rank 0's host was lost after the `Job`. Another ran the script as rank 0, and that script cleared its folder of checkpoints. A drain can also fail a job whose export is whole.

**Cause.** A lost host's rerun was not counted.

**Fix.** With no restarts, such a loss fails the job.

**Test.** `test_with_no_restarts_no_host_runs_the_script_again_for_a_lost_exporter`.
