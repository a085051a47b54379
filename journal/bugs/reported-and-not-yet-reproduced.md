# Reported, and not yet reproduced

**Open.** These come from earlier checks. Nobody has reproduced them, or shown that they are gone, so none has a test. The other reports
that were listed here now have files of their own.

- One run under random faults raised `CallMismatch` in a script that makes the same calls everywhere. Several causes of a false mismatch have
  been fixed since, as in [a save](../archive/bugs/a-save-raises-a-false-mismatch.md) and [a replay](../archive/bugs/a-replay-skips-a-save-of-one-other.md), but none is shown to be that one.
- [A joiner once had no state for 120 s](../archive/bugs/a-joiner-had-no-state.md).

Seen once each, on a machine that was far overloaded:

- `test_the_ring_waits_once_a_late_worker_has_no_room_for_more_steps` evicted its late worker as silent. It then passed 18 times on two busy cores.
- `test_a_death_is_noticed_and_frees_the_residual_though_a_child_lives` found the dead worker's file still locked.
- A first worker that was frozen for 9 s was not evicted. The result was right.
- A test of replicas with a collective in every step never ended. It was rewritten, and not traced.

Leads of the testers, from reading. None has been run:

- A lone tool in a worker's environment waits and raises at a deletion if the store has lost word of the starts.
- A restart that lags has no vote on a save's `remove`, but counts among the voters, so a job of two removes nothing then.

Seen by testers, and not traced:

- After Ctrl-C inside `backward()`, `replay()` and then a save failed once in some 120, on a crowded core. `next_missed` seems not to wait for a gradient that has already left.
  Some 1,000 turns with a timer's interrupt in or near `backward()`, then `replay()` and a save, on two workers, had no failure.
- With SIGTERM raising on all workers, a save without `model.replay()` raised `CallMismatch` in 1 of 9 runs.

Traced, and no bug of ringsum's:

- Lightning, resized from 2 to 3 to 2 workers at the ends of epochs, makes four passes where three were asked. So it does on DDP, with the same count in each epoch. Resized in mid-epoch, it made three.
- An infinite gradient in rank 0's first step raises `BadInput` on all, and so exits 1, unless there is a scaler. `docs/pytorch.md` says so.
