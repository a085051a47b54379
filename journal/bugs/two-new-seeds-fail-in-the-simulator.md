# Two new seeds fail in the simulator

**Open.** Both fail at 366eaa30 too. They were found among about 12,000 new seeds in each family. Run one with `scripts/simulate replay SEED`.

## 17180376314: a restart needs a copy that only a leaver has

**How it showed.** `recovery: not healed`, in a ring of two with `min_workers=2`. w0 dies in step 0, and w1 calls `leave()`. The restart of w0 takes a copy of round 0, and is admitted by the view that commits that round. It never comes past round 0, and w1 waits for its gradient.

**Likely cause,** from the trace alone. A worker that misses the job's first step needs a new copy, and [a leaver gives none](a-cut-off-leaver-ends-the-job.md). No answer is wrong, and the log names the worker that is waited for.

## 12885411456: a view is written over its rival, in lockstep

[Fixed](a-lost-worker-takes-over-a-run-in-lockstep.md).
