# Reported, and not yet reproduced

**Open.** These come from the journal, the documents and earlier checks. Nobody has yet reproduced each, or shown that it is gone, so none has a test.

- **Scripts.** With an epoch counter of the script's own, a collective at an epoch's top gets the first epoch's answer after a restart. An interrupt in
  `no_sync()`'s `finally` leaves syncing off. A random sampler overlaps the others after a restart. A lazy sampler's seek can pass `step_timeout`.
  After a fault, pruning, nested stages and a first `autograd.grad` in a replay raise.
- **Training under random faults.** One run raised `CallMismatch` in a script that
  makes the same calls everywhere. In 2 of 4,000 simulated epochs, good batches were let go, and counted in `lost`.
- **Integrations.** Lightning and Trainer lose batches at a run's end. `sum_of_the_punctual` estimates a count of tokens. A copy across an epoch's end
  needs a restart under Accelerate. One Lightning run in 24 raised `CallMismatch` after a copy.
- **Replicas.** Processes that wait in ringsum and in `torch.distributed` hang until the latter times out. One process aborted at its exit, once.
- **The ring.** A cut that heals can evict a healthy neighbour. A caller that never calls `catch_up()` never returns. `write_off_after` runs while a worker is
  returning. A fork between `accept` and its mark leaks a connection. A joiner once had no state for 120 s.
- **Accuracy.** The holdback was measured only with a momentum of 0.9, and other long momenta get it with no word.
