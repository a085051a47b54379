# Known issues of `join` and its ring

Verdict 1: the right result, or an error before any damage. 2: plain DDP does the same. 3: still open. The verdicts are model-labelled.

| id | issue | verdict | evidence |
|---|---|---|---|
| L11 | a worker with a copy raises if its loop changes the state above `allreduce` | 1 | It raises before it counts, and names the change to make: `test_a_restart_whose_loop_changes_the_state_at_its_top_is_refused_before_it_counts` |
| L25 | the job ends if the store restarts while most workers are down | 3 | It survives if a step lies between the two: `test_a_job_survives_most_workers_dying_a_step_after_the_coordinator_has_restarted`. With a store that comes back empty, `test_a_job_survives_restarts_of_most_workers_that_overlap_the_coordinators` is still expected to fail. The job then refuses to step. |
| L33 | a worker that is away when the job ends raises | 1 | Its model is not the last, so that is right: `test_a_worker_that_is_catching_up_is_told_that_the_job_has_finished` |
| L38 | a restart that comes after the job's end waits out `join_timeout` | 3 | Nothing tells it from the next job's first worker. Its log and its error say that the run has finished, and nothing is lost. `test_a_restart_that_comes_after_the_end_does_not_wait_out_join_timeout` is expected to fail. |
| L46 | a restart lists no write-off for a rollback before its first gradient | 3 | Its first load is ignored by rule. It has the others' weights, and they list the write-off. `test_a_restart_whose_first_load_is_a_rollback_lists_its_write_off` is expected to fail. |
