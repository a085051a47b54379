# A signal that came as the workers started gave them no grace

**How it showed.** A developer saw `test_a_preempted_job_has_time_to_save_and_is_not_restarted` fail once on a busy machine: the launcher exited 143, and nothing was saved.

**Cause.** `ringsum run` set its handlers only after it had started the workers. Until then a signal ended it, and its workers 3 s later. Holding the launcher there gives the same failure.

**Fix.** The handlers are set before the first worker starts.

**Test.** `test_a_job_that_is_preempted_as_its_workers_start_has_time_to_save`.

**Cost.** None.

**Attack.** Another tester signalled 12 launches of 24 workers as they started. Every worker that had set its trap saved, none was restarted, and the launcher exited 143.
