# A SpeechBrain restart died as it removed a scratch folder

**Fixed.** Found by the suite, and traced by a tester of that fix.

**How it showed.** An existing test hung: the restarted rank 0 raised `Directory not empty`. It came with the copy of recoverables that have savers of their own.

**Cause.** Such a recoverable is loaded through a file in a temporary folder. A restart's set-up may not delete what looks like a checkpoint, is newer than
the job, and was not written by its own `torch.save`. This file was such a one's bytes, written as they came.

**Fix.** A file that this process has made, in a folder that it has made, is its own. A first fix ignored the failure, and left the files behind.

**Test.** `tests/pytorch/test_frameworks.py`, `test_a_killed_rank_0_and_a_paused_worker_end_with_the_same_weights[speechbrain]`, and
`test_a_speechbrain_restart_removes_its_scratch_files`.

**Cost.** None. What the job has confirmed as saved is still spared, wherever it is.

**Attacked.** [The job's own folder can pass for a scratch folder](a-jobs-folder-passes-for-a-scratch-folder.md).
