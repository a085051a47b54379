# Testing real faults from the outside

The simulator covers the protocol. It cannot see the runtime: sockets, files, catching up, `join`. So
someone who had not written the code listed the promises, and built a load and a checker from those.

## What to record

Whole gradients would make the check trivial, and cost 4 bytes a value for each worker and step.

| to show | considered | chosen |
|---|---|---|
| who counted | one exact slot for each worker: 4 kB a step at 1,000 workers, recorded by each | four random tickets below 4,096, whose sums float32 holds exactly |
| no gaps, no missed refusal, nothing stale | comparing lists of outcomes, which a model copy breaks | the model *is* a running digest, and travels through the callbacks |
| conservation | totals over a run, in which errors can cancel and a write-off hides anything | every step by itself, on 16 values, and a digest of the whole residual between steps |

Callers are not told who inherits a leaver's residual, or when. The checker keeps it as a pending gift,
which must explain exactly one jump in somebody's residual.

## Bugs found

No run gave a wrong answer. All of these cost time, or the job.

1. **A restarted majority waited for ever for dead workers' history.** Each share of a step is kept by
   three members. One that did not answer meant "ask again later", which is right while the ring can
   drop it, and never ends when the ring is blocked until the asker is level. Now a dead keeper has
   nothing, and a blocked ring makes the asker take a copy of the model. Seen once in 586 faults.
   Test: `test_a_worker_whose_missed_steps_died_with_their_keepers_is_given_a_copy`.
2. **`join` deadlocked on an old copy.** It returns once the ring has dropped the worker's earlier life.
   A blocked ring does that only by admitting the new one, which must be level, and replay happens only
   after `join`. A copy cached for an earlier newcomer, five steps old, closed the circle. Now the worker
   asks for a fresh one. Seen once in 968 faults.
   Test: `test_restarted_workers_that_the_ring_needs_get_in_although_their_copy_is_old`.
3. **A returning rack took minutes, and slowed the ring.** All 16 workers ranked the keepers alike, and
   so all asked the same one. After 80 s, 8 were back. With the keepers shuffled, all 16 were back in
   about 6 s, in each of the first three trials. `make recovery ROWS=silent-rack` shows it.
4. **A healed cut evicted a healthy member.** A link that had been silent for just under `patience`
   outlived its worker's absence. TCP had backed off, the silence ran out in the new ring, and the tie
   went against the bystander: 4 times in 56 silent hosts. Such links are now dropped when the worker
   returns: 0 in 56, with the same seeds. That is too few to prove much, and the window is too narrow
   for a test, so the recovery table counts bystanders.
5. **A hand-over stalled the ring for seconds**, in 4 of 192 kills during one. A leaver gave its heir 5 s,
   dead or not, and the ring waits for the leaver. Watching the heir left 1 in 192. In that one, we
   believe, the heir had yet to hear of the leaver's last step, so it dropped the request and said
   "done". Now it says "later": 0 in 192, and the longest wait was 0.73 s.
6. **Memory grew with every change of ring**, by 5.8 MiB over 500. It was history, kept for newcomers that
   have no model and so never replay. It would have stopped at 128 MiB.
   Test: `test_memory_and_descriptors_stay_flat_over_500_changes_of_ring`.

The first versions of the tests for 1 and 2 were worthless: they passed without the fix. Each was run
against the old build until it failed there for the right reason.

## Two failures that were limits

Twice a job refused for ever after the embedded coordinator had come back empty. Both refusals were
right, and are in [the guarantees](../docs/guarantees.md), so the tests were replaced.

- A worker died in mid-commit during the outage (1 of 9 such faults). The lost record might have decided
  that step. With that store `kill-in-outage` now kills a worker while it computes, and the job must
  resume. A kill in mid-commit has a test of its own: the job resumes, or refuses in those very words.
- A majority was killed within two seconds of the coordinator's return, before the members had restored
  it. The lab had taken the outage for over too soon. Now it is over only once the store holds the record
  again, and the run fails if that never happens.

## The lab's own mistakes

- A worker printed its progress in two writes, a kill fell between them, and the half line killed the
  thread that reaps processes. It looked like a hang of the library.
- The first step after a fault may have been nearly done before it, and makes recovery look instant. The
  clock stops only at a step that lacks someone, or that someone submitted to after the fault.
