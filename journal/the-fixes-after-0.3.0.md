# The fixes after 0.3.0

This is the account of the first pass over 02a09384's bugs. The verdicts and counts are model-labelled. Each bug's own file in [bugs/](bugs) has its cost and its test.

## Counts

| | bugs |
|---|--:|
| Found by three independent checks of 02a09384: the core, the clients, the operator's tools | 24 |
| Found by six independent attempts to break the fixes | 36 |
| Found by older tests, new seeded tests and the simulator | 8 |
| Of all those, caused by a fix | 31 |
| Of those 31, still open or partly open | 5 |
| Accounts that say fixed, including the finds that were known before | 178 |
| Still open, partly fixed, or only a lead, in [the known issues](known-issues.md) | 113 |

Several accounts can share one cause. A slip that its author caught before the fix was merged is not counted.

The five open ones that fixes caused: [a hook without its optimizer](bugs/a-hook-without-its-optimizer-loses-the-holdback.md), [a tuned predictor](bugs/a-tuned-predictor-ends-worse-without-the-holdback.md), [a warm start](bugs/a-warm-start-takes-the-old-loaders-place.md), [a stall of a second beside a silent store](bugs/a-leaver-held-the-ring-for-a-silent-store.md), and [a hang in a read-ahead](bugs/a-hang-in-a-read-ahead-names-a-sound-batch.md). Their fixes stay, since the old bugs were worse or more common. [One fix](bugs/a-very-wide-matrix-has-no-column-scales.md) was undone.

The worst that a fix caused was [two rings at once](bugs/a-replaced-run-took-the-store-back.md). It passed the simulator, whose store never showed a later run's doubted view. It still does not, so only a unit test and a script on real processes cover that case.

The product's source grew by about 3,600 lines, net.

## What the fixes cost

They have not been timed together against 02a09384. These are the costs that are known, and all times are from a busy machine.

| fix | cost |
|---|---|
| [Adam's second moment](the-second-moment.md) | About 0.5 ns a value and 9 µs a tensor in each update on a CPU. Sparse gradients and tiny models send more. The messages' format has changed. |
| [Silence is no proof](silence-is-no-proof.md) | When all of a ring's hosts die and only others come, the restart waits 600 s, where it waited 20. With a store of the script's own, a spare takes about 100 s, where it took 16. |
| [The survivors' save](the-survivors-save.md) | On hung storage, survivors put a restart off for 900 s, where it was 120. Each look at a folder takes one more listing. |
| [Slow storage](slow-storage.md) | Newcomers take over from a hung last writer after 180 s, where it was 20. |
| [Owed draws](owed-draws.md) | Training waits while one of a mix's streams is down. The bookkeeping of 1,000 seats took about as long as before. |
| [One size](one-size.md), and a store that takes no writes | A write to the store before each optional stop, and one more view change after a close. |
| Stored forms | Optional fields only. 0.3.0 cannot read a new `ringsum_state`. |

[The changelog](../CHANGELOG.md) has each new refusal, with its upgrade step.

## The promises

A checker that was written apart from the product judged 102 faulted jobs of 02a09384: 117,085 steps and 2,512 faults, with 28 of the jobs on three members of etcd.

| verdict | promises |
|---|---|
| Held | Agreement, the same bits across SIMD and threads, conservation to 2e-6 of the mass, the listing of write-offs, recovery from single faults, and the collectives' sums |
| Broke, and fixed since | A stale gradient after Ctrl-C, a half copy saved by a handler, steps applied twice after an empty first step, a discard that came back, and a flush that left the owed sum |
| Broke, and partly fixed | A stateless newcomer at a load, and a leave while the store is down |
| Broke, and open | A lost store beside deaths |
| Not checked | The bound for each value, the rules for late and slow workers, and all of `Job`, checkpoints, agents and frameworks |

On the fixed ring, the same checker passed 36 jobs of 21,534 steps and 931 faults. That was before the ring's last five fixes.
On the fixed `Job`, about 100 random jobs had exact counts, and 41 of those had been paused by 02a09384. 24 faulted launches lost no reported save. All 33 stored forms and 23 programs of 02a09384 in `tests/upgrades` pass, on a build from before the last fixes.

## Changed tests

[The review](reviews/changed-tests-after-0.3.0.md) lists them, with a second reader's verdicts.

## Not checked

- **A GPU.** One was asked for eight times with a job ready, and none was free. So `Job` has still not met one, nor has the correction of Adam's moment.
- **Scale.** Nothing ran on separate machines, and no real ring had more than about 40 workers.
- **The second round of fixes.** The fixes for the 36 finds were checked against the finders' scripts, but nobody tried anew to break them. A few of their tests, for the agents and the ring, were not seen to fail without the fix, though those scripts were.
- **The long checks.** `make simulate` ran to 4% of its length, before the ring's last changes. Of about 25 planted bugs that were run, two escaped, and both are caught now. The whole of `make planted-bugs`, and `faults`, `accuracy`, `whisper`, `job-promises`, `agents` and `slurm` did not run. Each bug's first script was run again after its fix, but not all of them on the last commit.
- **A trial of the full check on cores that were overloaded about tenfold** missed the 3 s of `test_all_name_a_killed_worker_and_have_exited_within_three_seconds`, and [one test of traces](known-issues.md). Both are unchanged, and passed on a quiet machine.
- **Tests of open bugs.** Some older rows of the known issues still have no test that is expected to fail. Each says so.
- The checks that had been loosened before 0.3.0, and the guides' contradictions, were not taken up.

## Leads

- `DataParallel` does not seem to refuse a bare object whose `state_dict` gives copies. Late buffers seem to lose their strides.
- `fork` after `rollback --skip-batches` drops the skip. A `doctor` that agents launch uses up generation 0. A pause that meets the end of a shell's first script returns 0 while the second trains on.
- After an overflow with `zero_grad(set_to_none=False)`, an unused parameter has zeros where DDP has `None`. With `save_on_exception`, Lightning raises a plain `Error` for a lost peer.
- `leave()` once returned `True` beside a write-off. A rollback ends a leaver that stays for `min_workers`. `join` spins beside a firewall that refuses.
- A stateless newcomer that makes no load dies at the members' load.
