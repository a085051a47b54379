# Two new seeds fail in the simulator

**Open.** Both fail at 366eaa30 too. They were found among about 12,000 new seeds in each family. Run one with `scripts/simulate replay SEED`.

## 17180376314: a restart needs a copy that only a leaver has

[It has its own account](only-a-leaver-has-the-last-step.md), and is fixed.

## 12885411456: a view is written over its rival, in lockstep

[Fixed](a-lost-worker-takes-over-a-run-in-lockstep.md).
