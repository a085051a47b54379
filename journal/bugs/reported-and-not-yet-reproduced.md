# Reported, and not yet reproduced

**Open.** These come from earlier checks. Nobody has reproduced them, or shown that they are gone, so none has a test. The other reports
that were listed here now have files of their own.

- One run under random faults raised `CallMismatch` in a script that makes the same calls everywhere. Several causes of a false mismatch have
  been fixed since, as in [a save](a-save-raises-a-false-mismatch.md) and [a replay](a-replay-skips-a-save-of-one-other.md), but none is shown to be that one.
- [A joiner once had no state for 120 s](a-joiner-had-no-state.md).

Seen once each, on a machine that was far overloaded:

- `test_the_ring_waits_once_a_late_worker_has_no_room_for_more_steps` evicted its late worker as silent. It then passed 18 times on two busy cores.
- `test_a_death_is_noticed_and_frees_the_residual_though_a_child_lives` found the dead worker's file still locked.
- A first worker that was frozen for 9 s was not evicted. The result was right.
- A test of replicas with a collective in every step never ended. It was rewritten, and not traced.

Leads of the testers, from reading. None has been run:

- A lone tool in a worker's environment waits and raises at a deletion if the store has lost word of the starts.
- A paused worker's copy may wipe a cache that it filled in a step that did not count.
- A restart that lags has no vote on a save's `remove`, but counts among the voters, so a job of two removes nothing then.
- A loop that is retried with over 16 MB of answers makes the rest of its calls anew.

Seen by testers, and not traced:

- After Ctrl-C inside `backward()`, `replay()` and then a save failed once in some 120, on a crowded core. `next_missed` seems not to wait for a gradient that has already left.
- Lightning, resized from 2 to 3 to 2 workers, made about four passes over the data where three were asked. DDP was not compared.
- Lightning's `fit()` after a `test()` that had lost a worker for good waited to join for 100 s.
- With the store frozen until the job ended, a dropped residual never appeared in `write_offs`.
- A job with an infinite gradient in rank 0's first step exited 1.

Shown by testers, with no test or fix yet:

- SIGUSR1 to `ringsum run` kills a worker whose shell has `trap ... EXIT`, and a forked `Pool`'s children run the script's handler.
- With `sampler.seed += 1` in each epoch, a restart raises `Diverged`. The guide warns of such changes.
- A stream of slices of one large tensor copies all of it once more for each batch: 3.0 GB for a worker, where it took 1.9.

Seen while [another bug](a-loop-repeats-a-sum-after-an-aborted-step.md) was traced, and not run by itself:

- A new collective, as in the handler of `StepAborted`, may leave out a caller that had already entered that step. All callers get the same answer, and log who is missing.
