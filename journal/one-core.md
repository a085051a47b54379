# One core

## The problem

The protocol crate had six state machines, and the runtime and the simulator each glued them together. In the runtime
that glue was `Node` and `State`: one object with methods in 17 files, 55 places that took its lock, 23 wake-ups placed by
hand and six timer loops. The simulator had 1,250 lines of imitation in its place. So nothing that decided which attempt runs,
what a call returns, or when it gives up, had ever met a seeded fault.

## The design

`Worker` owns the machines and the glue. A driver gives it events, calls `advance`, and carries out its outputs.
[The tour](../docs/architecture.md#one-core) has the contract. The options below were argued, and only those chosen were built.

| question | options | chosen, and why |
|---|---|---|
| Where does the engine go? | Below the protocol, behind a trait. Above it, knowing no ring and no round. | Above. A trait would have had one implementation, and a run needs only ranks, lengths and opaque frames. |
| How is "seal before send" kept? | An output that the driver must carry out first, as in etcd's raft. A call to the backend. | A call. A ring of one seals, votes and commits in one event, so its commit would overtake an output. |
| Are frames generic? | A type of the backend's. Bytes. | Bytes. The simulator then runs the real header, roll, refusals, shards and digests. A toy message is an index into a table of tokens. |
| How does a call block? | A closure for each call in the driver. A `Call` that gives turns. | Turns: wait, do this task, or return. The simulator's script makes the very calls that Python does. |
| Who owns the backend? | The worker. Both, under a read-write lock. | Both. Jobs run on eight threads with the worker let go. That lock is the core's one impurity. |

## What it came to

| | before | after |
|---|--:|--:|
| the driver (`node/` and `ring/`), lines | 3,869 | 2,285 |
| the runtime's crate | 8,628 | 5,900 |
| the protocol's crate, and the engine's | 11,829 | 15,162 and 558 |
| the simulator's process, with its codec | 1,248 | 1,098 |
| all Rust in `crates/` | 38,053 | 39,060 |
| places that take the lock; wake-ups by hand; timer loops that drive the protocol | 55; 23; 6 | 34; 7; 1 |

**The Rust grew by 1,000 lines, where it was meant not to grow.** I had guessed that the imitation's going would pay for the contract.
But a script, a toy codec and a driver are nearly as long as the imitation was, and each output and event is now written twice: where it is
declared, and where it is carried out. `sim/src/transfer` (950 lines) is the last imitation. It can go once the main world has sizes and link rates.

A schedule takes about 8 ms of one core, since every chunk now travels.

The healthy step, in turn with the commit before, on one 32-core EPYC: the median of three runs, and their range.

| | before | after |
|---|--:|--:|
| 256 workers, 100 Mbit/s, 12e6 values, blocking | 1,314 ms (1,221 to 1,425) | 1,298 ms (1,285 to 1,441) |
| 64 workers on 4 cores, 1e6 values | 125 ms (125 to 148) | 132 ms (126 to 132) |

I had hoped that fewer timers would make it faster, and saw no gain. The runs vary by far more than the 3% that was allowed, so they do not rule out such a loss.

We timed the two commits again, `2031846` and `e869e0c` in turn on an idle 32-core EPYC. These are each run's median step in ms, with no wrong answer. The host was busy in the first pair.

| `ringsum bench` | before | after | medians |
|---|--:|--:|--:|
| 16 workers, 1,024 values | 2.80, 2.87, 2.88 | 3.27, 2.76, 2.49 | -4% |
| 16 workers, 120e6 values, 1 Gbit/s | 610, 586, 594 | 656, 594, 585 | 0% |
| 256 workers, 12e6 values, 100 Mbit/s | 1,405, 1,276, 1,260 | 1,425, 1,260, 1,252 | -1% |
| 64 workers on 4 cores, 1e6 values | 127, 119, 120 | 125, 123, 118 | +2% |

## What the simulator found

- **A faulty worker that left refused one more step of the whole job**, with no gradient at all (1 in 50,000 schedules). `begin` refused for any
  worker whose streak of bad gradients had reached the limit. The imitation had put that rule in the gradient, which a leaver lacks. It is fixed, and has a script.
- **The bound on recovery had no term for a late member whose script skips `catch_up()`** (1 in 200,000; [it has now](a-million-schedules.md)). Two of six workers died, which left exactly
  `min_workers`. The straggler among the rest computed a useless gradient for each of the two rounds that it had missed, and the ring waited for it.

Of 30,000 schedules, all passed. They held 2,231 restarts of a job whose every holder of the last step had died, and 805 of one that could not restore
an empty store. Both are permitted refusals. Callers were given `StepAborted` or `OutcomeUnknown` 2,014 times.

## Planted bugs

All 73 earlier ones are still caught. Of 14 new ones in the glue, the engine, catch-up and failure detection, 11 are. The other three were dropped, since no
schedule of 20,000 broke the promise that I expected:

| bug | my guess at why |
|---|---|
| an attempt starts before the residual is settled | The simulator settles in no time, before any job. |
| a gradient is tried in a later round than its own | The consensus makes nobody a contributor for a stale gradient, so the check is a second guard. |
| a copy of the model leaves skipped rounds in the backlog | The script empties its backlog before it can need a copy. |

## Not simulated

Jobs and tasks take no time, so no event falls inside one. The main world has no divisor, no spared rank, no collectives and no slow link.
Rendezvous, collectives and large transfers are still worlds of their own.

## A fresh reader

Someone who knew distributed systems, and not this project, was given only the tour and the code. Nothing was built or run.

**A gradient.** `_on_gradient`, `Exchange.add`, the bridge, `Pending.add`, the binding, `Ring::add`, `Inbox`, `Worker::supply`, `next_job`, `Job::perform`,
`Workspace::encode`, the codec, `Worker::complete`, the link, `receive_chunk`, `Workspace::decode`, `Consensus::ready`, `announce`, `Worker::commit`, `Call::turn`,
`_deliver`, `set_gradients`. The tour now has this way, with its files.

**A killed worker.** Its link breaks, and `on_end`, `link_failed` and `suspect` stop the ring. A second dial finds it gone. `tick_stopped` gossips the reports. Then come
`store_read`, `next_view`, the swap, a second read, `acknowledge`, `check_acks`, `enter`, `enter_ring`, the settlement, `Exchange::start`, and a healthy commit.

| change | where |
|---|---|
| a second eviction within a minute doubles the wait | `backoff.rs` alone. It nearly does: the waits are 0, 1, 3, 7 and 15 s. Doubling needs a first wait above zero. |
| votes carry free memory, and the status shows the least | `commit_tree.rs`, `Worker::complete` and its three callers, `node/metrics.rs` (from `memory::free_bytes`), `status.rs`, and `watch/status.py` with its displays |
| a GPU decodes the results | `workspace.rs`, `outputs.rs`, `result.rs` and `outbox.rs` in the backend; the bindings; `torch/device.py` and `cuda.py`; a kernel with the bits and tallies of the codec's `decode.rs`. Not the protocol. |

| stumble | mended |
|---|---|
| The gradient's table named few functions, and half of its paths had no crate. It lacked the bridge, the bindings, `events.rs`, the codec's decoding and the way back to `.grad`. | It has ten hops, each with its directory. |
| Detection pointed at `detector/`, which plays no part when a killed process closes its links. Finding `Fault::Gone` took grep. | The three faults are named. |
| The view change ended before the next attempt. `succession.rs` has only the rule for acknowledging. | A sixth stage, and the right file. |
| The tour led to none of `backoff.rs`, `Summary` and the status. `Backend` looked like a plug, but the runtime names `Workspace`. | Each change has a pointer. |
| *Job*, *seal*, *epoch*, *ring* and *backend* had two meanings or more. *Frame*, *position*, *divisor* and a *settled* residual had none. | The tour says which is which. |
| The tour and `lib.rs` gave a ring one attempt at a round, but it can restart one. The diagram used the store only in a view change, but two members keep reading it. | Both are corrected. |
| First comments: `workspace.rs` did not say that it is the backend. `worker/mod.rs` and `events.rs` claimed only to pass things on. `compute.rs` hid that other threads do jobs. | All four are corrected. |

The two `Exchange`s, the two kinds of `Outbox` and the second meanings of `Job`, `SEAL` and `Epoch` were [renamed later](archive/glossary.md).
Every path in the documents, the README and CONTRIBUTING.md exists, apart from the outputs of commands.
