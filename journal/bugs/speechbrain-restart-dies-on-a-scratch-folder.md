# A SpeechBrain restart died as it removed a scratch folder

**How it showed.** An existing test hung: the restarted rank 0 raised `Directory not empty`. It came with the copy of recoverables that have savers of their own.

**Cause.** Such a recoverable is loaded through a file in a temporary folder. A restart's set-up is kept from deleting files, so the folder could not be removed.

**Fix.** That failure is ignored.

**Test.** `tests/pytorch/test_frameworks.py`, `test_a_killed_rank_0_and_a_paused_worker_end_with_the_same_weights[speechbrain]`.

**Cost.** A restart leaves those temporary files behind.
