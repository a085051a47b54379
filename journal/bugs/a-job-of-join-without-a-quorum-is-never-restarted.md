# A job of join without a quorum is never restarted

**Fixed.**

**Found by.** A black-box check of the launcher and the fleet at 02a09384.

**How it showed.** Two of three hosts went silent, and spares took their seats. Nothing stepped or restarted in 150 s.

**Cause.** Only the PyTorch layer told the launcher that its ring was stuck.

**Fix.** `Rounds` does, for every ring. It says so when the script calls again, so a `Job`'s survivors still save first.

**Cost.** None.

**Test.** `test_a_worker_of_join_says_when_its_ring_is_stuck_and_when_it_is_no_longer`, `test_a_job_of_join_goes_on_and_succeeds_though_a_resize_takes_its_quorum`.
