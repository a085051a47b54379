# A preemption that exited 0 passed for a finish

**Fixed for a Slurm requeue, and open for other launches.**

**How it showed.** The tester of the operator's tools noticed it. A script saves on SIGTERM, closes and exits 0. Its requeue finds no checkpoint, as with a missing mount,
and was let start from step 0.

**Cause.** A clean close was all that `RunNote::must_be_resumed` asked of a finished run.

**Fix.** A requeue itself shows that the launch before it was cut short, so for it that launch's last run has not finished.

**Open.** Another launch has no such sign, and the calls are those of a script that stops early for good. `DataParallel` sees the script's signal handlers run, and could mark
the run then. That has not been tried: it misses scripts without PyTorch, and notices that come as a file.

**Test.** `test_a_requeue_must_resume_a_run_that_saved_and_ended_cleanly_at_its_preemption`, whose `NO_SIGN` is expected to fail.

**Cost.** A requeue that is meant to start from step 0 after a run with a checkpoint, as between a script's two jobs of one name, is refused. It needs another name, or `RINGSUM_START_OVER=always`.

**Attacked**, with separate processes and Slurm's variables. Of five requeues after clean exits, the one that found no checkpoint was refused, and the others resumed, one with no step left. A new job then began from step 0. No fault was found.
