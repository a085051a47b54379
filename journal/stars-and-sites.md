# Stars with leaves of three levels, and a level for each hall

**The problems.** At 256 workers and 16x, a step's error on Gaussian gradients was 0.65. The tree was binomial: half its hops had one bit, and every later level quantized their noise again.
And it knew nothing above racks, so up to 21 times the least possible bytes crossed the line between two halls.

## The tree

These are worked out from the routes, with independent Gaussian gradients and no feedback. *Bits* is the mean of a hop towards the owner. About 1.72 leaves 16x.

| at 256 members | bits | error | sockets | hops |
|---|--:|--:|--:|--:|
| as it was: rings of 4, both ways, with half the leaves at 1 bit | 1.70 | 0.72 | | 16 |
| stars of 4, with leaves of three levels (by hand) | 1.79 | 0.52 | | |
| stars of 8 (by hand) | 1.72 | 0.49 | | |
| **stars of 16, and then of 4** | 1.72 | **0.44** | 42 | 11 |

A hop's error goes with the gradients that it carries, and its bytes do not. So the first level should leave as few hops as it can for the next.
Above that bits are cheap, and small stars keep an owner's burst short.

**A budget, in place of thresholds.** Fixed thresholds on a sender's share gave 16x only for the shapes that they were made for. Now every hop starts at three levels, and 3/32 of a bit is spent where it removes most error.
My first form widened all parts of one size together. At 512 members the racks' third bit then just failed to fit, and all of them lost it. So parts are widened one by one, which loads equal racks up to 1% unevenly.
No hop gets over two extra bits, where some had four. That costs about 0.01 of error, and takes a quarter off the bytes between halls.

**What it costs.** A small ring's leaves had 1.43 bits and now have 1.63. So the small text model of `make job-accuracy` went from 16.0x to 15.3x on 8 workers.
Racks of 4 or fewer have two levels of narrow hops, and about the old error. Fifteen members now send to one port at once, and a member has several times the connections.

**Small steps.** A model of 3e5 values then got only 15.8x at 256 workers. Its chunks made 16.1x, and votes and pings took 2 to 5 kB a step, since each link is pinged once a second and stars have more links.
I first loosened the test, which was wrong: the compression is a promise. Now a result of under 320 KiB has a smaller budget, down to a quarter. And above 96 members, one of under 128 KiB goes by `direct` in four chunks, which needs fewer links.
By the routes, its error is then 0.56 and 5 kB are left. Its busiest link carries 4.5 times the mean, which is 0.7 MB.

## Chunks: a wrong guess

A profile gave messages 45% of a worker's CPU, so I halved them: 64 long chunks, and four laps of short ones that halve towards the step's end.
[A model of links and cores](../crates/engine/examples/queues.rs) ran the real plans and engines. It said that this keeps the tail behind a backward pass, 20 ms for 18, and is 4% faster when blocking.

An idle machine of 32 cores said otherwise. Each figure is one run of `ringsum bench --values 12e6`, in ms, with the codec before its kernel was tuned.

| | `-n 256 --rate 100mbit` | `-n 256 --rate 33mbit` | `-n 64`, exposed after a backward pass | CPU at 256 |
|---|--:|--:|--:|--:|
| the old tree | 2,775, on a busy host | 2,113 | 54 | 250 |
| stars, 128 tapered chunks, window 120 | 2,243 | 2,721 | 164 | 257 to 270 |
| ... window 48 | 1,915 | 2,464 | | 237 to 275 |
| ... upper stars of 2 | | 2,586 | | 262 |
| stars, 320 tapered chunks, window 120 | 2,220 | 2,276 | | 271 |

With 1,000 workers and a quarter of the values and rate, the old tree took 2,765 ms and 87 ms of CPU, and stars with 48 chunks took 3,318 and 105.

The codec's cost hid what the messages saved. And the model loses no packets: it showed queues of 500 kB at a port, which is just the lab's limit, and I did not weigh that enough.
That is my guess at why a smaller window helped. I did not count resends. The chunks are as they were, and the window is 80 again.

## Halls

A rack's name is a path. The tree joins a hall's racks before it joins halls, and a small rack joins a neighbour only in its own hall. Each chunk then sends one sum over the line, of 4 bits, and one result back, of 2.
Each direction has half of both, which is 1.5 results.

Votes had a tree by arithmetic on ranks, in which nearly every member of the far hall had a parent in the near one. Now each hall has that tree among its own members.
Without halls it is the same as before. Gossip, attendance and collectives use it too, so that they need no other links.

## The divisor

The engine sent no chunk until the step's weight had come back, since the old codec scaled by it. Only decoding needs it now, so the hold is gone. That saves one trip through the tree at a step's start, which was not timed apart.

## Measured

| | goal | result | how |
|---|--:|--:|---|
| a step's error at 256 workers and 16x, on Gaussian gradients | 0.5 | 0.43 to 0.46 | a real ring's first five steps, before any holdback, with the full budget |
| the same on the benchmark's gradients | | 0.25, from 0.46 | the runs above |
| bytes on a line of 1/64 with 30 ms, over one result each way | 2.2 | 1.61 | one run of `python -m benchmarks.sites paths`, with tapered chunks. The routes give 1.5 with either |
| 256 and 1,000 workers, against the last release's time | 0.6 | **missed** | see below |

The last row is limited by cores, so it needs a cheaper codec and cheaper messages, and no plan that I found helps. Stars cost about 8% where the wire is the limit, at 256 workers.
The plan as it stands, with the tuned codec, has not been timed on an idle machine. Nor has its tail: on a crowded one, 32 workers exposed 67 ms after a backward pass, and 60 on the old tree.

Leads: spare the pings of links that only carry chunks, give a star's senders turns so that its port never queues, and count resends in the lab.

