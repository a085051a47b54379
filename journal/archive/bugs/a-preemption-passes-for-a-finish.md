# A preemption that exited 0 passed for a finish

**Fixed for a Slurm requeue, and given up for other launches.**

**How it showed.** The tester of the operator's tools noticed it. A script saves on SIGTERM, closes and exits 0. Its requeue finds no checkpoint, as with a missing mount,
and was let start from step 0.

**Cause.** A clean close was all that `RunNote::must_be_resumed` asked of a finished run.

**Fix.** A requeue itself shows that the launch before it was cut short, so for it that launch's last run has not finished.

**Given up** for a launch with no such sign. Take a script that saves and exits 0 when a file appears. If a scheduler made that file, the next launch from step 0 must be refused. If the user did, to end one experiment and start the next,
it must run. The calls, the store and the environment are the same.

`DataParallel` does see a handler of SIGTERM run, and it was tried to close such a worker as one that has failed. With the signal on both of two workers, the next launch was refused, as wanted. With the signal on one, and the stop
agreed by `max`, it was not: the other's close says that the run has finished. And a script that ends its first job on that signal, and goes on to a second of the same name, was refused there. It was undone.

**Test.** `test_a_requeue_must_resume_a_run_that_saved_and_ended_cleanly_at_its_preemption`, whose `NO_SIGN` is expected to fail.

**Cost.** A requeue that is meant to start from step 0 after a run with a checkpoint, as between a script's two jobs of one name, is refused. It needs another name, or `RINGSUM_START_OVER=always`.

**Attacked**, with separate processes and Slurm's variables. Of five requeues after clean exits, the one that found no checkpoint was refused, and the others resumed, one with no step left. A new job then began from step 0. No fault was found.
