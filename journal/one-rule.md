# One rule for sick machines

## The problem

Five thresholds each handled one clean fault: at most 3% were skipped, rings under 34 always waited, the ring waited after two skips, a link was slow under a quarter of the rate,
and a round named only its one busiest flow. An outside run of 48 workers kept 25% to 80% of its work under dirtier faults. `make sick` repeats it, with every record checked.

## The rule

`worth.rs`: without m of n members, a ring makes more gradients a second just when they delay each round by more than `period * m / (n - m)`. A delay under 15% of a round is noise, as before.

| | what is known | what the ring does |
|---|---|---|
| a trainer is late once | nothing | It waits until that has cost what two missed gradients are worth, as in ski rental. The root does so for however many are missing. |
| a trainer has been late twice running | its delay, which it tells the root | The root closes the round as soon as the soonest of those still missing is not worth waiting for. |
| most of a member's flows stand out | its delay, and a bound on how many others are as slow | It probes its link, and asks to be evicted. |
| a process is silent | nothing | It waits for one gradient's worth. |

Constants remain where a measurement is noisy: 15%, the probe's 25%, 60% and 75%, 6 s and 0.75 s. So does 34, as a promise to released scripts.

## Data that only one worker has

| option | why not, or why |
|---|---|
| wait after two skips, as released | 27% with a worker that is five times slower. It stays for a `straggler_wait` that is a number, which is the upgrade step. |
| never wait | A fixed shard would never count, nor would a batch of a `Job` that is itself slow. |
| count a stale gradient | It breaks a promise, and [lost to dropping](skipping-late-workers.md). |
| a fixed budget of 3% for waiting | In a ring of four, a quarter of the data would count in one step of 32. |
| **wait once the missed gradients are worth the wait** | It costs at most 1/(n-1) of the time, and 1% beyond 100 members. Turns fall on multiples of a power of two, so slow members share one wait. |

Only the last was built. A slow shard is still under-represented: by 32 to 256 times among 48 workers. Its worker warns of that.
`Job` repeats a skipped batch, so it gets a first turn at once, which tells a slow batch from a slow machine, and then ever fewer.
A `Job` worker that is always skipped would never be heard, not even on SIGTERM, so every other note of its comes without work.

## Small rings

A script that never calls `catch_up()` gains nothing from a skip, and 0.1.0 promised it a ring that waits. So under 34 members only a caller that has called it is skipped,
and only one that also has a `state` is bypassed. Tests added two more limits:

- A donor that took 7 s to save its state was skipped, and its joiner never got in. A small ring now waits for donors. By reading, a large one with very quick steps still has that fault.
- The simulator found 7 schedules in 40,000 in which a ring waited seconds to skip some hung trainers, and then a whole `step_timeout` for the rest. `auto` now skips only if its wait is under a tenth of that.

A hiccup that ends just after the wait costs its worker two gradients that it would have kept before. No rule without foresight avoids that.

## Links: what went wrong

- **Several slow links were found one at a time, or never.** A round named one flow, and any round with a probe or a replay named none. Dumped flows showed a simpler sign: all five of a slow member's stand out, and one of its neighbour's.
  Senders now tell the receiver of each such flow, and each member goes by its own majority.
- **A comparison fetched over a choked link came 1 to 3 s late**, in the next exchange. A rate too low for the ring's pace now needs none.
- **A healthy neighbour was evicted in a flat ring**, on one probe of 12 Mbit/s against 24. Between 25% and 60% it now takes two.
- **A link that lost a fifth of its packets passed for 60% healthy.** The probe's rate is now divided by 1 + 10 times the share that all its connections resent.
- **A lossy link cost a healthy worker its place** in two runs of six. [The rule for partitions chose the wrong end](reviews/breaking-the-core.md#a-lossy-links-healthy-neighbours).
- **A slow link stopped a ring whose store was down**, as it would have before. The simulator found that as soon as it had slow links. Asking the store after the probe cost 1.6 s in full queues, so it is asked as the probe begins.
- **Retests cost the ring about a second each** when they compared with other members. They now compare only when that can change the verdict, and begin just after a commit.
- Convicting a link with no probe, after two rounds, was written and removed unmeasured: a starved process, or the neighbour of a slow machine, would look the same.
- **A view change made the ring wait for trainers that it knew to be slow**: 4.5 and 9.7 s, on 256 real machines. By reading, the change ended the caller's wait, and its next gradient passed for that of a script which does not catch up.
  A slow trainer is now exempt. One that really does not catch up is still waited for, once its spare rounds have run out.

## Figures

48 workers on four cores, as `make sick` runs them. The healthy step is 2.4 s and not 2.0, since the workers share those cores with their records. That flatters every share a little,
and the median of six steps that it rests on is good to about 3%, which is why some pass 100%. No record broke a promise.

| row | outside, before | before, seed 1, 50 s | first version, seeds 101 to 103 | final, seeds 201 to 203 |
|---|--:|--:|--:|--:|
| four links at a tenth | 27% | 38% | 87, 84, 81 | 97.6, 96.0, 99.4 |
| a lossy link | 25% | 46% | 85, 82, 93 | 95.3, **92.1**, 98.0 |
| a link at 30% | 74% | 73% | 96, 98, 93 | 99.8, 101.5, 102.7 |
| a flapping link | 80% | 92% | 100, 101, 100 | 98.4, 99.8, 104.1 |
| rank 0 five times slower | 27% | | 101, 103, 103 | 102.5, 100.5, 101.7 |
| two others | 28% | | 99, 100, 99 | 101.0, 99.2, 100.6 |
| one 1.8 times slower | 74% | | 97, 101, 98 | 98.4, 98.8, 101.2 |
| five of those at once | | | 61, 86, 68 | 74.8, 92.8, 83.5 |

Each change by itself, as far as a row isolates it:

| change | gain |
|---|---|
| weighing trainers | the three rows of slow compute, which nothing else touches |
| judging a link by its own flows, with the limit of 60% and the count of losses | from "before" to "first version" in the first three rows |
| asking the store as the probe begins | with four slow links, the step after the verdict fell from 6.6 to 12.5 s, to 2.5 to 4.0 |
| retests that compare seldom, and begin after a commit (not measured apart) | that row's second minute rose from 90% to 97%, to 100% to 103% |
| a longer first back-off in a large ring | the flapping row: four returns in 50 s, and now one before the first minute is up. The windows differ, so the shares do not compare. |

A freeze of one of three workers lengthened the longest step by 0 to 0.8 s in six runs, where the outside run lost 3.6 s. Compute hides part of the wait here; with quick steps all 0.75 s would show, which was not timed.

Eight healthy workers with batches of 0.5 to 1.5 times the usual length kept 77.9% before and 77.8% after, in one run each, and nobody was skipped.

## Still open

- A link is judged only once a round has committed, which took 6 to 14 s with a lossy link. A member could see its own losses during the round. That is most of what the lossy row and the mixed one lose. It has since been [built](what-a-fault-costs.md).
- Only 3% of a ring are bypassed at once when they freeze, as before.
- A trainer that begins on time, and is slow only in an overlapped backward pass, is still waited for.

## Small jobs of `join` must ask

At first a call of `catch_up()` counted as a small ring's consent to skipping. But the first release's documented loop makes that call, and was promised that a ring of under 34 waits. In a test of it, a rank 0 that
evaluated for 20 s was evicted, missed its saves, and ended with `RingDead`. So `join` with under 34 workers now waits unless it is given `straggler_wait="auto"` or `repeats_work=True`. `Job` gives the latter.

## The rules in 0.3.0

Under `auto`, a worker that is usually on time gets 15% of a step, and at least 0.2 s. No wait is over a tenth of `step_timeout`.

| the script | what happens |
|---|---|
| stops within its backward pass | The others send their gradients again. `report.attempts` counts that. |
| is slow but moving in its backward pass | It is waited for. |
| stays away for many steps | Its worker keeps their results, up to twice its gradient's size and at least 256 MiB. It is then evicted if it has a `state`. Otherwise the ring waits. |
| stays away for `step_timeout` | It is evicted. |
| is always late | Under `auto`, steps stop waiting for it until it is on time again. With a number, they wait for every third gradient. |

Under `auto`, the ring waits for a slow worker now and then. One of 48 that is 1.8 times slower counts in every 32nd step, and one of four in every other step.
