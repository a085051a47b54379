# Slow links: traffic points at a flow, and a probe names the worker

When one link falls to a tenth, every member's step is ten times as long, and every member's
throughput a tenth. The culprit must be told from those who wait for it, within a step or two, and
without ever blaming a busy machine, slow compute or a rack's uplink. The results are in
[docs/failures.md](../docs/failures.md).

## What to measure

| option | why not, or why |
|---|---|
| each member's throughput, or wait | the same for everyone |
| the kernel's rate for each member's best flow | Bursts and delayed acknowledgements should swing it widely on an idle link. It cannot see a link that is slow only inwards, nor tell the two ends in a flat ring. |
| probe everyone on a timer | costs every healthy step |
| **busy time of each flow, then a probe of its two ends** | costs a healthy step one `getsockopt` for each sink, and some 30 bytes in a vote |

Only the last was built. A flow's busy time, less the time that its receiver was too slow to read,
goes up the vote tree as a maximum and a geometric mean. If the maximum stands out, its two ends
each fill their link for 0.9 s, with partners in their own rack, and ask another member to do the
same. The comparison needs no configured rate and no healthy past, so a link that was slow from the
start is found too. A probe was needed in any case, to let the worker back.

The second stage earns its keep. In the lab, with uplinks at a quarter of one link's rate, the
traffic pointed at innocent flows, whose ends then measured 23 to 24 of 25 Mbit/s and stayed.

## What went wrong

- **A healthy worker was left out.** It measured 5.3 Mbit/s against 25.3, and a test of flapping
  caught it. It was serving history to the worker that was catching up, and the probe counted only
  the ring's bytes and its own. Now it counts the answers to calls too. A turn in which any member
  sent much besides the ring's traffic points at nobody, since probes had also been setting off more probes.
- **New rings pointed at flows** in their first turns, from old readings and cold connections. Each
  such probe slowed a step. Readings now restart with the ring, and its first turn is ignored.
- **We expected finding the link to be the hard part. It was getting back.** A worker that has missed
  45 steps must fetch them faster than the ring makes more, and its link is only twice as fast as
  that. Seconds from healing to the return, one run each, 24 workers on a busy machine (the
  final code took 20 s with 32 workers on an idle one):

| change | seconds |
|---|---|
| at first: one batch of turns at a time | 33.5 |
| two batches at a time, and a seat only once all is fetched | 38.9 |
| cubic in place of BBR on calls | 33.6 |
| four batches, sharing 12 calls, so that one slow share holds nothing up | 31.0 |
| probe as soon as a fetch ends, and not only once level | 28.0 |

Waiting for the seat until all is fetched cost the worker time, but cut the ring's step at its return
from 1.8 s to 1.3 s.

A model under 2 million values was still fetched from one member at a time. Once the ring used its links
better, that member could spare barely more than the ring's own pace, and a test's worker was not back
after two minutes. Such steps now come from four members at once, and that whole test takes 27 s.

## Replay while slow

The worker cannot keep up, so we thought of pausing its replay. It goes on, because that stretches
the history, and its own link limits what the donors give: the ring kept 97% or more of its pace.

## A worker that must stay

`Leaves` wraps the plan of the others, so that no schedule needs to know of it. The leaf sends the
result's bytes once and receives them once, which is half a member's load. Two neighbours serve it,
so that no connection has its acknowledgements queued behind its own data. With 32 workers, a whole step
took 5.3 s before the worker was made a leaf, 2.6 s after, and 0.56 s in health.

## Several workers behind one slow link

On 8 machines of 4 workers, one machine's link fell to a tenth, and nobody was named slow. This is what
that one run's logs show. It was [later reproduced, and mended](a-shared-slow-link.md).

- **A link is judged only after a step commits, and none did.** The step in flight took 6.7 s and three
  changes of ring, which left out all four workers as silent or cut off, and one bystander for a moment.
  Four workers of another machine were still replaying 96 steps, so the slow link was probably serving
  history too. Counting bytes as a sign of life, and not whole frames, would not help: that job's chunks
  are a few kB, less than one of that network's packets.
- **The stall at their return was replay, and not the change of ring.** The first of the four was level,
  and took its seat, while the other three still filled their common link. Four turns took 4.1, 4.3, 4.9
  and 2.6 s, and the next, with all four back, 0.4 s. Workers of one machine should fetch a step once and
  return together.

## Probes of healthy links

From outside, probes that found nothing took 2 to 5% of runs on slow links (not repeated). They were limited to one in 30 s, but each
view change reset that, and so did any flush, which keeps a flow busy for longer. In a test of the machine alone, with a
view change every 10 s, an hour had 360 probes, whether every step had a bottleneck or one in seven.

| option | why not |
|---|---|
| Probe only if one member is implicated twice in a row | Every real case costs one slow step more, and a lasting bottleneck is probed as often as before. |
| Double the wait after each probe that finds nothing | A link that fails later may go unnoticed for as long as that has grown. |
| **Wait until rounds with a bottleneck have lasted 60 s** | |

Probes now cost at most a sixtieth of the time that they might save: that hour has at most 60, and 9. A flow that is twice as slow and twice as long is
looked into at once, and so is the next after an inquiry that cost a member its place. A slow link that is no worse than a false alarm before it waits up to 60 s, where it waited 30.

## The rules in 0.3.0

A link whose rate drops is found in about 2 s, or by a probe of one second. It is slow under a quarter of the other members' rate, or under 60% if that repeats, or under 40% if it has carried far more. Only the quarter applies to a worker with no `state`. It is healthy again over 75%.

A card that other programs fill can be found slow, as can a rack's only member behind a narrow uplink.
