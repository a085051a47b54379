# A forked worker exited with 0 after a loss

**Found by.** A trial of lockstep's exit codes.

**How it showed.** A child of `multiprocessing` caught `WorkerLost`, and its parent saw a success.

**Cause.** The code 75 was set in C's `atexit`, which such a child skips.

**Fix.** The child's last words make the same check.

**Cost.** None.

**Test.** `test_a_forked_worker_that_swallows_a_loss_exits_with_75`.
