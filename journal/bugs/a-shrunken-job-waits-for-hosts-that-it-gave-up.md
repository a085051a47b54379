# A shrunken job waits for hosts that it gave up

**Fixed.**

**Found by.** A black-box check of the launcher and the fleet at 02a09384.

**How it showed.** After `resize 2` of three hosts, a second `Job`, or a crash of all workers, waited for three.

**Cause.** The rules did not count a seat that a resize had freed as missing, but the rendezvous did.

**Fix.** With no live ring and such a seat, all start again at the new size.

**Cost.** None.

**Test.** `test_a_shrunken_scripts_next_job_does_not_wait_for_the_hosts_that_it_gave_up`, `test_a_shrunken_job_whose_workers_all_crash_starts_again_at_its_new_size`.
