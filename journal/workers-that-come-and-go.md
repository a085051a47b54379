# Workers that come and go

**The problem.** One worker could return to a ring at little cost, and a crowd could not. A third of a fleet idled for 35 to 50 s where its copy needs 12. When 400 returned to 600, the ring made no step in two minutes.

`make churn` shows each case, and checks every step. Its links are 1/1000 of the reference job's, and so is its gradient, so its seconds are that job's. Its reports, views and handshakes are not scaled, and so weigh a thousand times too much.

## Where a newcomer's time went

A third of 96 leave and return. These are single runs on a busy machine, where the links and not the cores set the times. Each has the least, the median and the most, in seconds.

| | has its copy | from then until it counts | counts |
|---|--:|--:|--:|
| before | 16, 31, 41 | 9 to 13 | 25, 43, 53 |
| after | 14.6, 15.5, 16.6 | 6 to 9 | 21.4, 21.9, 25.6 |

The changes were built together. The first column belongs to the next two sections, and the second to the third, and to a shorter replay.

**The relays.** Joiners of one rack pass the copy along a chain. The first had it after 16 s, the second after 24, and each further one 3 s later. The first asked for 16 chunks at once, which filled its switch port for 0.4 s.
The next one's requests waited in that queue, three at a time. Now a joiner's window is what has come in the last 120 ms, from 4 to 16 chunks, and twice that of a relay (`window.rs`).
At full size 16 chunks are 27 ms of a link, so this gain is mostly one for slow links and small states.

| instead | against |
|---|---|
| no relays | A third that returns would take half of every member's link for 12 s. |
| each joiner of a rack fetches a share, and all exchange them | It needs the set of joiners, and they arrive one by one. A chain takes each as it comes. |

**The slices.** Members copy their slices while they wait for a step's sum, which hides the copy and costs the joiner a step. When 8 or more wait, and one for each 768 MiB of state, they now copy at the step's start.
The rule goes by the vote alone, so all members copy at the same point of their scripts.

**The first round.** A newcomer fetches the round that admitted it while the others compute, so it is late by about a sixth of a step. It was skipped, missed the next commit too, and rested.
But it had no idea of the ring's period, so it stopped resting after 1 s and computed. That looked like a script that never catches up, and the ring then waited for it: it counted after three steps, and stalled one.
Now a poll tells it the period. A few newcomers sit their first round out unasked, and count in the second. If they are over a seventh of the ring their gradients are worth the wait, and they count in the first.
All members read that from the view, and it never takes the ring below `min_workers`, for which the simulator has a planted bug.

**The floor** is about 19.5 s for the median: 0.9 until the next vote, 12.05 for the copy with its headers, 2.4 for the nine rounds that pass meanwhile, 0.8 until the next commit, 2 for the first step, and about 1.3 to find the job and hear the witnesses.
The two waits for a commit can each add 0.8 s. So a goal of 20 s is met by luck of phase or not at all, unless a spare has its copy before it is needed.

## Why a crowd brought the ring down

We expected the first member to be the cause, since all joiners asked it for everything. So in a ring of 64 or more each rack now has one of a few sponsors (`sponsors.rs`), and probes come seldom and go to different members.
A state from `save_state` keeps its one sponsor, since each would have to serialize it.

**That was not enough.** With 400 returning to 600 on 18 cores, one step still took 37 s, and the last counted after 72 s. The rest was feedback: whatever a joiner did about a slow ring made it slower.

| once the ring was slow, each joiner | for 400 of them | now |
|---|---|---|
| told a twentieth of the members of its progress, every second | 12,000 handshakes a second | one joiner of each sponsor carries that word |
| asked another member whenever a poll took 200 ms, up to eight | a handshake each | that wait grows with the ring |
| read the store every 2 s, and changed its contact | 200 views a second | likewise |
| had its lost residual logged by every worker | 400,000 lines through Python | one line for a view's write-offs |

These were found by reading and by counting a log's lines. A profile showed only the kernel's wake-ups. Together they meet the goal, in one run on 32 quiet threads at cbe2df0e: the longest step took 2.39 s where the usual took 1.60, nobody was evicted, and all 400 counted within 7.8 s.

## A restart among 4,096

After a snapshot every member ticked its donor 20 times a second for 30 s, and each tick searched the view by name. A member that only holds a slice now needs no tick and no search.
A restart costs each worker 18.5 ms of CPU, in one run of `make crowd` with `heartbeat_timeout=60` on 32 cores. At 366eaa30 it was 122 ms, on eight. About 9 ms of it are the four steps that pass.

## Halls

A snapshot's slices lay round the whole ring, so a joiner fetched half of its copy across the line. Now each hall with a quarter of the members keeps a whole copy. With two equal halls that takes the memory that the spares took, and each hall is the other's spare.
Digests are still compared between halls. In the simulator, a rack that restarts among 192 in two or three halls sends no chunk across.
With three halls 6% still crossed at first, since a joiner preferred holders that had spoken as witnesses, and only two of three need to.
A missed round comes from a holder in the joiner's hall if it has one, and a leaver's heirs are in its hall if its rack is too small.

## At full size

One run each, before the four changes to a slow ring. The first three rows shared 32 cores and kept 23 busy, so a healthy ring had 83%, and their stalls may be the machine's.

| row | measured | goal |
|---|---|---|
| `kills`, 256 | 67.7% from 83.6%; each was out after 0.4 to 1.6 s | within 4 points: **missed** |
| `warnings`, 256 | 78.2% from 82.5%; the longest step 3.4 s | 2 points and 2.5 s: **missed** |
| `third`, 256 | all 85 left whole in 17 s, and counted 27 s after their start; the longest step 4.8 s | 20 s: **missed**; 5 s: met |
| the goodput row `spot`: a `Job` of 64, one taken every 4 s | a mean step of 1.62 s, the longest 2.2 s; 84% with the absent counted | members lose 4 points: likely met, but no healthy run stands beside it |

## Later runs

These ran on four busy cores, after cbe2df0e, and are smaller than their rows. No answer was wrong.

| row | measured | goal |
|---|---|---|
| `third --workers 96`, three seeds | The median newcomer counted after 22.0, 21.4 and 21.4 s, and the last after 24.9. The longest step took 2.6 s, and all left whole. | 20 s: **missed**, and the floor is 19.5; 5 s: met |
| the goodput row `spot`, with 32 workers and 1.2e6 values, and one taken every 8 s. One run. | The mean step took 1.648 s, against 1.634 in `one-pass` at that size. So members lose 0.8 points. Its deaths close their connections. | 4 points: met at half the row's rate of faults |

## Not done

- A warm spare that follows the steps before it has a name.
- A joiner in a hall with under a quarter of the members fetches most of its copy from afar, once for each rack.
- [A death in mid-sum still repeats the sum](a-fault-in-mid-sum.md).
