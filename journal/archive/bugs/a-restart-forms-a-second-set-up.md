# A restart formed a second set-up beside the running job

**Fixed.** Found by a tester of the core, in the check of the promises.

**How it showed.** One of two workers restarted while the store was paused, and later the other did. That one had `joined_late` false, drew a seed of its own, and deleted the job's saves.

**Cause.** A restart that cannot find its job at once joins the set-up's rendezvous on a thread, and goes on looking. Once it had found the job, that thread could not be
ended, and waited for `join_timeout`. The next restart completed the rendezvous with it.

**Fix.** That join is cancelled.

**Test.** `test_a_restart_that_has_found_its_job_waits_for_no_second_set_up`.

**Cost.** None.

**Attack.** It held. In 60 restarts beside a paused store, in jobs of two and three on busy cores, each joined late and had the job's seed, and the save stayed.
By reading, a first worker's join is not cancelled, since the others can make no log without it.
