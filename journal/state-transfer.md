# State transfer in slices

## The problem

The state was one `bytes` object, which one donor saved, copied and sent against fixed timeouts. Our scaled
benchmarks had left the state tiny, so no timeout ever fired. Measured from outside at `3c3dbe4`, and not repeated
by us: with a copy time of 4 s, the first step came after 104 s at 32 workers, and never at 128. With a save of 15 s,
35 donors stalled in turn and the joiner gave up. A donor out of memory died, and so did each next one.

## How members agree on the instant

| option | for | against |
|---|---|---|
| The joiner asks each member to copy at a future round. | No change to the commit. | It must reach 1,000 members before that round comes. Steps may take a millisecond or a minute. |
| **A flag in the vote** (chosen). | No race, and one message from the joiner. Joiners share a snapshot without trying. The same field lets it go. | A ring that is stuck commits nothing. |

Only the second was built. A stuck ring needs a second path, but a cheap one: its models do not change, so chunks
are read from them in place, by the code that relays the first model. That is the usual case for a job with
`min_workers=workers`.

**A lost slice.** We keep a spare of each, which doubles a donor's copy. Starting over would cost a copy time for
each death, and a rack's failure is just when joiners come. The spare is a quarter to three quarters of the way round
the ring, so in another rack, and moves with the round, so that two members short of memory cannot spoil every try.

**Bytes callbacks are not sliced.** Two equal models may pickle differently, and asking all members to serialize at
once could run them all out of memory at once. For the same reason slices are combined only if whole headers are
equal. Comparing the buffers' lengths would not notice two moments of one shape in another order.

## The broadcast

| option | copy times | why not |
|---|--:|---|
| a chain | 1 + workers / chunks | 1,000 workers need chunks of 3 kB in a scaled job, and 4 million requests |
| one binary tree | 2 | the whole allowance |
| the routes of a step's result | 1 | the origin must first scatter, and a death changes every route |
| **two trees, numbered in order** | 1 + depth x window / chunks | chosen |

Those are estimates, and only the last was built. A parent that answers "not yet" is waited for, however long:
turning to its source is what made the old tree collapse onto its root.

## Giving the step the link first

With few donors, a joiner takes a seventh or more of each one's link. A donor can hold its chunks back while a step is
on the wire, for at most as long as its link was idle before. Eight workers, one restart, three trials each, on a machine
at a load of 65, so only rough. "Without" is `YIELD_BELOW_DONORS = 4`.

| host queue | | others lost (s) | counted again (copy times) |
|---|---|--:|--:|
| with priorities | **with** | -0.11, 0.37, 0.48 | 2.02 to 2.07 |
| | without | 0.17, 0.32, 0.63 | 1.91 to 2.03 |
| first in, first out | **with** | 0.42, 0.68, 1.00 | 1.89 to 1.93 |
| | without | 0.67, 0.79, 1.08 | 1.73 to 1.90 |

The difference is within the noise. A low socket priority does the same job where the queue has bands. We kept it for the
lone donor of a serialized state, where a joiner would take over half of the link: at 16 workers the others then lost
0.31 s to one restart and 0.26 s to four. We did not measure that case without it.

Donors' sockets also had that low priority, until a fault run in which every step was a flush on 50 Mbit/s. A joiner then took 63 s to fetch 2 MB, and
was not back in 120 s. A band that is served only when the others are empty has no bound, where holding chunks back has, so the priority went.
With such flushes and no other fault, a restarted worker was admitted after 15 and 18 s with it, and 8 and 9 s without. We did not see the 63 s again
with either. What a restart now costs the others was not measured again: the rows for "first in, first out" are the nearest.

## PyTorch

A restarted script wraps its model, and only then makes its scheduler and loads its old checkpoint. We used to keep
the received bytes and load them again, which is a second copy of the state. Deferring the fetch to the first forward
pass would be simplest, but the constructor is documented to return the job's weights. So we fetch at once, keep
references and not copies, turn the model's `load_state_dict` into a no-op until training starts, and compare
checksums then. Any other change costs a second transfer, and never a wrong model.

## What the simulator found

It runs the real machine in two worlds: with the real commit and view change and a state of a few chunks, and with a
modelled ring and states up to 14.4 GB.

- Two members that had fallen behind each took the other for a relay of the slice that it used to keep, and waited for
  ever (seed 184). A request now says whether it is for a relay.
- A rack of 16 took 4.0 copies through its uplink, since requests that wait are not answered in the order of their
  arrival, and the chain of relays had several heads. It takes under 2 now.
- With little history and few survivors, the steps after a snapshot were always gone by the time that it had arrived,
  and the joiner looped for ever (6 of 20,000 schedules). A model with a large frozen part would do the same. After two
  tries the ring now waits for the joiner. That in turn failed in 2 of 100,000: members took 2 s to think themselves stuck, and
  `step_timeout` evicted the joiner first. A request from a member now shows that the ring is stuck, and a member
  whose model keeps coming is not idle.

## Wrong guesses

- That copying a slice is cheap. The page faults are not: a member took 3.0 s over 1.2 GB on our loaded machine. The vote
  now carries the state's size, and memory is made ready during the forward pass.
- That `load_state` need not be called where hashes agree. A test relied on it, and a script may. It is called with the
  worker's own bytes.
- The first run at 1,000 workers had a step that was 14 s late. Three things changed before the next, in which the worst was
  1.2 s: the benchmark stopped killing its 50 workers one after another, manifests stopped carrying the whole view, and
  late applicants are held until a commit. We do not know which it was.

## Measured

The table is in [the docs](archive/figures-on-copies-and-slow-links.md). The rows of 256 without oversubscription, and the first run
of 1,000 and of PyTorch, are of `dddfe7c`, whose benchmark killed the rack one worker at a time. The second runs, and
the oversubscribed row, are of `7391060`. The old code was not run beside them, since it cannot run this benchmark.

The outside scripts, on a busy machine: 32 workers with equal weights made their first step in 3 s (104 s before). With a
save of 15 s, one member saved once and the joiner was in after 16 s. Under a limit of memory that used to kill all four
survivors, none died.

What misses, and our reading of why:

- **PyTorch takes 2.6 to 3.2 copy times.** Its steps took 2.6 s, and the agreed round is one and a half steps away. With
  seven donors, chunks also wait for each exchange. Then each replayed step costs a whole step of the optimizer.
- **A rack behind 4:1 uplinks costs the others 4.1 s**, of which 3.7 s fell in the four steps after the second
  of the 16 was admitted. The rest were still fetching through the uplink that those two now needed. Admitting a rack
  together should cure it.
- **1,000 workers start in 11.6 to 14.7 s**, against 5.5 s at 256. They kept about 27 of the 32 cores busy.


## A joiner that started over for nothing

From outside, a joiner threw its partial model away five times in one run (not repeated). A member that has waited 2 s for a step
lets a joiner read the models in place, and those changed at the commit. In the simulator, with a sixteenth of the reference job, that
cost a download in all 32 runs whose exchange took 2.5 or 10 s, and in 28 of 32 with one worker 4 or 10 s late. It never cost more than one.

Reading in place only when the ring is blocked would be simplest. But members that idle, or wait for a script that waits for the joiner, would
then never give a model. So the vote says that a round is being read, and all copy their slices of it as it commits. That copy is not
hidden behind a wait, but it comes only in a step that already took 2 s. A member that has voted offers nothing in place.

| restart, 8 and 61 workers, 8 seeds each | downloads thrown away | back after |
|---|--:|--:|
| exchanges of 2.5 s | 16, now 0 | 16 to 25 s, as before |
| one worker 10 s late | 15, now 0 | 14 to 24 s, now 11 to 16 |

A joiner also stayed with its first choice of member while that one's caller was many steps behind. Such a member now sends it on.

## Not done

- A joiner behind a slow link slows those of its rack that take from it.
- Weights that are partly equal, such as a shared backbone under random heads, are sent whole.
- A digest is made when a chunk leaves the donor's model. Damage to that model itself is for the replicas' own check.
- The device path was tested through its interface, and not on a GPU.

## The rules in 0.3.0

1. The joiner asks a *sponsor*: the first member or, in a ring of 64 or more, one of a few that its rack picks.
   At an agreed step, each member copies one slice of its state, and a spare of another's.
2. The joiner asks both holders of each slice for its digests, which must agree.
3. It fetches the slices into its model, from the joiner before it if its rack has several. Training goes on.
4. It replays the steps that have passed meanwhile, and is admitted.

With racks named `hall/rack`, each hall that has a quarter of the members keeps a whole copy, and its joiners fetch from that. Only digests cross the line.
Missed steps come from the joiner's hall too, if it has a holder.

If two holders differ, every member hashes all of its state. The joiner takes the majority's, and its log names the others.
With no majority, for a slice or for the header, it tries once more. It then raises `JoinError`, and its own state is untouched.

One member's word is enough in two cases: no other has that step, or the state comes from `save_state`.
The joiner then takes everything from that member.

| if | then |
|---|---|
| a donor dies, or a chunk does not match its digest | the slice comes from the spare |
| the ring is skipping a member whose script is away | nobody waits for it, and the others vouch for its slices |
| a slice and its spare are both lost | the joiner starts over, from a later step |
| a donor would need over half of its free memory | it keeps only its own slice, or nothing, and logs why |
| `describe` or `save_state` raises | the member logs it and goes on training, and another is asked |
| the steps after the copy are gone, twice in a row | the ring waits for the third copy; a larger `history` avoids that |
| all that have the last step have called `leave()` | a leaver gives no new copy. A joiner that the ring waits for raises `RingDead` after 3 s |
| the job dies after a copy, or part of one, has come | `join` raises, and starts no new run from that state |

A donor holds 2/`workers` of the state, and at least 1/128 of it. While workers die one after another, it holds up to a quarter, or two such copies. A joiner holds 32 MiB besides its model.
`ringsum status` shows each transfer.
