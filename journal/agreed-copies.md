# Copies that two members agree on

**The problem.** A joiner took each slice from one member, and checked it against that member's own digest. If one member's state had a flipped bit,
the joiner got a model that nobody else had. With one of four members spoilt, ace43432 gave the joiner a wrong model in 12 of 12 joins.

**The design.** Each slice already had a holder and a spare. The joiner asks both for digests before it fetches anything, so a healthy join moves no more of the state.
If they differ, or one is missing, the next snapshot is a *census*: every member hashes all of its state, and the majority decides. A tie, twice, is an error.

Two other designs were not built. Fetching every slice twice doubles the transfer, and cannot say which copy is right. A census at every join has each member read 14.4 GB in the reference job, where its two slices are 0.11 GB.

**What the first version got wrong.** It passed its tests in Python, and the simulator found these.

| fault | found by | fix |
|---|---|---|
| One member alone had heard of the last commit, and the ring needed the joiner. No second witness could ever come. | schedule 2460 | A blocked member that is behind says that it has nothing to compare. A sponsor whose snapshot stays unproven is asked last. |
| The ring blocked just after members had copied their slices. They spoke only for those, and no census could be voted on. | 5 of 4,000 wide schedules, and transfer 267 | A stuck member hashes its state in place. |
| The joiner waited 30 s for a holder that hung, though its spare had answered. | 108 of 3,000 seeds of one script | Holders that gave digests are asked first: 0 of 3,000. |
| A joiner kept starting over from a spoilt sponsor, whose chunk failed the agreed digest each time. | flawed transfer 5162 | Any snapshot that fails counts against its sponsor. |

**What it costs.** Four members in threads step every 50 ms, on four cores of a busy machine. Each figure is the time of `join`, over six joins.

| state | ace43432 | now | now, with one member spoilt |
|---|--:|--:|--:|
| 2 kB in two arrays | 0.05 to 0.06 s | 0.10 to 0.11 s | 0.11 s |
| 200 MB in four uneven arrays | 0.28 to 0.51 s | 0.29 s | 0.48 to 0.66 s |

All 24 joins got the right model. A small state waits one step longer, since one member no longer copies it alone.

**What one member's word still decides.** A state from `save_state`, since equal models may serialize differently. A state whose headers have no majority.
A step that only one member has. The joiner then gets that member's whole model, and so no third one.

## A dead run's copy

A joiner whose job died went back to the rendezvous with the copy in its arrays, and could found a run at step 0 from it. `join` now raises.
A second `join` in that process with the same state raises too, unless it is given a new copy.

The test sometimes hung. A joiner that had been admitted, and needed a second copy, waited out `join_timeout` after the last other member died. It now raises `RingDead`.
