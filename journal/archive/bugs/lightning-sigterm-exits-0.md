# A Lightning job that was stopped by SIGTERM exited 0

**How it showed.** With all workers stopped in the middle of `fit()`, each exited 0, with no result.

**Cause.** Lightning raises a `SystemExit` with no code, which ringsum took for a finished script.

**Fix.** The strategy gives it the code 143, and that worker does not count as having finished.

**Test.** `tests/pytorch/test_lightning_faults.py`, case `sigterm`.

**Cost.** The exit code differs from DDP's.

**Attack.** In three of [eight jobs](lightning-evaluation-misses-a-share.md) a worker got SIGTERM, at the start of an epoch or at either end of a validation. Each job ended right.
