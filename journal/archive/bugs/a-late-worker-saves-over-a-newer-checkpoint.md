# A skipped worker that was far behind saved over a later checkpoint

**Fixed.** A tester of the core found it.

**How it showed.** Each worker saved on its own SIGTERM, with no agreement. Two saved step 53 and closed. The third, which the ring had been skipping, then saved step 15 over that. All exited 0.
Two of four that stalled together, and saved by their clocks, did the same.

**Cause.** A save was refused only if most live workers had passed it by. Nobody asked whether the writer's step was the job's latest.

**Fix.** Just before its rename or removal, the writer fails if it knows of a later step. A job cannot step while all are in a save, so no save that all have called meets this.

**Test.** `test_a_worker_that_the_job_has_passed_replaces_no_later_save`. The finder's script is OK.

**Cost.** Such a save raises `SaveFailed`, even under a name that is free.

**Attacked.** It refused no save that all had called after a NaN, or after an interrupt between steps. **A late replica still saved step 15 over step 20**, if its script had asked
`is_leader` earlier in that step, since a replica remembers its first answer about a round. Without that question it raised.

The replica's case is fixed, by asking the ring afresh, and the tester's script is OK: `test_a_worker_that_was_once_found_current_replaces_no_later_save`.

**Attacked again**, by reading, and by the case of the late replica, whose save now raised. Nothing was found.
