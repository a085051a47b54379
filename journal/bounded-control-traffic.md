# Naming late members without flooding the ring

## The problem

With no fault at all, 600 workers that handed in over 12 s on 4 Mbit/s links lost up to 100 healthy members
(an outside measurement). After 2 s of waiting, members gossiped two sets, who was late and who had since
arrived, to every neighbour at every change. Each arrival is a change, so the traffic grew with the ring's size
times its links. The inner members of the commit tree have the most links. Theirs filled, their heartbeats
queued, and they were evicted as silent.

`crates/protocol/tests/stragglers.rs` counts messages in such a round. With the gossip, and only 100 members, an
inner member sent 3,507 and a leaf 825. The test now allows 510 and 30, at up to 2,000 members and 120 s.

## Options

| | |
|---|---|
| Gossip, but rate-limited | Bounded for each second, not for each step, and still on every link. |
| Up the tree to the root, and down again | Few messages, but a frozen root, which is just what must be named, stops all news. |
| **Along each edge of the tree, what is known on the sender's side** | Chosen. No member is special, so the neighbours of a frozen one still tell their own sides. Sets can shrink, so the "arrived" and "woken" sets went. |

## What failed

The first version made the pause between notices half as long again after each one. That bounds their number,
but a change crosses up to six edges, and every member on the way had by then a pause of many seconds. In the test,
names were still wrong 50 s after the last arrival. The pause is now a quarter of the time waited so far, which
gives the same logarithmic bound, and names that are right within that time.

Notices are still repeated without news, ever more rarely. A member that the others have dropped learns of
their new view only by speaking to one of them.

## With real processes

One run of 320 workers on 4 Mbit/s links, handing in over 12 s, on four busy cores: nobody was evicted, and an inner member of the
tree sent 70 and 82 kB in those steps, heartbeats and gradients included. The full 600 (`make uneven ROWS=spread-out`) have not been run.

## Gossip as a partition heals

From outside, 97 workers on 7 cores that had been split three ways were slow to resume, evicted healthy members near the root, and sent
megabytes each (not repeated). `crates/protocol/tests/partitions.rs` has the same ring without sockets, and its links mend over one second. Every
link across the split leaves a suspicion, so reports grow to about 3 kB. Each one that is withdrawn is news, and news went out every 7 ms.
Batches are now spaced by the size of the reports, so the few entries of an ordinary fault are as quick as before.

| longest pause | messages | MB in all | from the busiest member | new view, from the heal |
|---|--:|--:|--:|--:|
| 7 ms, as before | 46,915 | 129 | 5.5 | 1.11 s |
| **50 ms** | 14,465 | 33 | 1.4 | 1.35 s |
| 100 ms | 12,531 | 27 | 1.1 | 1.87 s |

That did not end the evictions. `make stragglers ROWS=split-on-few-cores` passed its first five trials, and we nearly left it there. On another machine
two of three such runs evicted up to six workers a trial. Three or four cores in place of seven showed it in three trials of four,
and most victims were among the six inner members of the commit tree. Each sends and receives a report on 17 links in every batch, which
at 3 kB is about all that its 10 Mbit/s carry (calculated). So the suspicions against them were still being withdrawn when the writer stopped waiting.

| option | |
|---|---|
| wait longer for a partition to heal | lengthens the documented bound, and the links stay full |
| void every suspicion from before the heal | a partition that is still there would cost a second timeout |
| longer pauses at inner members | their children would still fill their links, and the table above shows the delay |
| **send each neighbour only the entries that it has not been sent** | built |

We had passed over the last because it saves no wake-up. Bytes were what mattered: in the test the same 14,600 messages come to 4.8 MB, and the busiest member's
to 0.19 MB. Merging is order-blind, so a part of a report is as safe as an old one. A neighbour gets everything again when its link fails, and every 2 s. Short
reports, which is all that an ordinary fault makes, are always whole. [The docs](archive/figures-on-copies-and-slow-links.md) have the real runs.

## Budgets

A simulator's script can now count what each worker sends besides its steps, and how often its timer wakes it. The budgets are a quarter above the most that any
worker spent in 1,000 seeds, so they catch a remedy that grows, and do not say that it is cheap. Gossip without its pause, which `make planted-bugs` plants, triples the bytes.
Later a restart, a skip, a leave and eight returns got budgets too, from 600 seeds, and requests for history and state began to count in bytes.
Restoring the store has none. The simulator has no probes, pings or real values, so a probe's budget is still a unit test, and a flush's is in the codec's tests.
