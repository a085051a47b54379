# A forked worker that returned passed for dead

**Found by.** A comparison with stock DDP under `start_processes(start_method="fork")`.

**How it showed.** Rank 1 finished, and rank 0 was ended with 75 before its export.

**Cause.** Rings closed in `atexit`, which a forked child of `multiprocessing` skips.

**Fix.** `core/exits.py` also runs them when such a child's function has returned and its other threads have ended.

**Test.** `test_only_a_forked_worker_that_fails_is_lost`.

**Cost.** None.
