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
- **A slow link stopped a ring whose store was down**, as it would have before. The simulator found that as soon as it had slow links. Asking the store after the probe cost 1.6 s in full queues, so it is asked as the probe begins.
- **Retests cost the ring about a second each** when they compared with other members. They now compare only when that can change the verdict, and begin just after a commit.
- Convicting a link with no probe, after two rounds, was written and removed unmeasured: a starved process, or the neighbour of a slow machine, would look the same.
