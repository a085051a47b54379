# Discarding a step

**The problem.** A script that skipped a step got part of it back from the residuals. The wrappers had a private call that dropped a residual if a flush
happened to follow. It did nothing for a worker that was late or away, and `join` had no call at all.

**Options.**

- *Go back to the residual from before the step.* That would lose nothing. But the next attempt overwrites that version, and a late worker may relay that attempt before its caller has seen the step.
- *Load the ring's own state again,* as the README advised. It cannot name tensors, and the next step waits for every worker.
- *Write the residuals off, and mark the next result.* We chose this. The mark enters the codec's shared state, as the number of steps since the discard. A worker that
  replays, or takes a copy, compares that with the age of its own residual.

**The cost.** Older error and the holdback go too, which is about one step's gradient, as in a resume. A worker that relayed the marked step before its
own caller had discarded drops its residual once more, and that is announced. A job that never discards pays nothing.

**Tests.** `tests/core/test_discarded_steps.py`.
