# What a fault costs a Job

## The problem

A short rehearsal lost 2.3 s to a freeze, 6.7 to a rack's partition and 5.8 to a slow link. In `make sick`, a lossy link's first step lost 10 s, which is 8% of the row.

We logged every detector's timeout and every flow in a rehearsal of 20 workers with 4e6 values, on six cores of a busy machine. Its uplinks had four links' rate, as in the full one.
Each figure below is one run, so only large differences count. Nothing here was run with 64 workers.

| seconds lost | before | after |
|---|--:|--:|
| a freeze, the same eight victims, 9 s apart: mean | 0.95 | 0.55 |
| ... worst | 1.60 | 1.37 |
| a rack of five is cut off for 15 s | 5.7 | 5.1 |
| a link falls to a tenth for 30 s (before: 32 workers, 1.5e6 values) | 9.9 | 1.6 |
| ... of which until it is out | 5.7 | 1.1 |
| `make sick`: a lossy link, until it is out (48 workers before, 36 after) | 9.5, 10.1 | 3.4 |
| `make sick`: four links at a tenth, until all are out | not run | 4.6 |

## Freezes: the detector had learnt from them

The timeout is six times the second longest delay of the last minute. Two freezes in one watch group made that 11 s, and the group then waited out every later freeze. One freeze was enough to make the longest ordinary delay count.
A job's start, with delays of 0.1 s, also left timeouts of 0.7 s for a minute, where 0.25 s was right.

Now a delay of a second or more is a fault, and no jitter. A delay that is over ten seconds old counts half. The two were not measured apart, but the first alone explains two freezes that cost 1.5 s each.
We did not lower the margin for recent delays, since a loaded machine needs it.

What is left is the step done again. With 0.45 s to detect and change the view, and 0.6 s of wire, a freeze at a random moment of a step costs 0.34 s by calculation.
Keeping the chunks that are already summed would count a part of the lost worker's gradient, so it was not built.

## A rack

More than 3% of a ring used to get `heartbeat_timeout`. If they are all of one rack, they now get what their gradients are worth: 2 s for a quarter of the ring, and 0.4 s for 16 of 256.
The new view came after 2.6 s, not 3.2. The rest is the rack's own absence: 15 s of the cut and 5 s of replay, for a quarter of the work.

## A sick link is judged during its round

| option | result |
|---|---|
| probe once a round is late | Not built. A handshake crosses the full queue three times, so the verdict would come with the commit. Every flush would set it off. |
| measure what the full link carries, if flows have long been *busy* | Out after a loss of 3.3 s. Delayed acknowledgements keep healthy flows busy for a third of the time, so senders accused healthy members, and were late with the sick one. |
| **the same, if their *round trips* are long** | 1.1 s, together with the next row |
| **the watch group looks at the store** | The sick member's own look had delayed its leave by 0.9 s behind a slow link, and by 4.4 s behind a lossy one. |
| **a lossy link is probed once two senders lose packets only to it** | 3.6 and 5.0 s, and 3.4 once losses were counted over the round |

A full link is convicted only if every one of its flows queues, half of its senders say that their other flows do not, and it has kept moving for 1.2 s.
With all 19 links of a ring slowed to a tenth at once, nobody was probed or evicted. With a tenth of all packets lost at each switch, nobody was found slow, though one member was out for a step as partitioned.

Two things went wrong on the way. A probe's own bytes made the round count as disturbed, which stopped all further looks, so other traffic is now added to the rate instead.
And a lossy link held a round for 14 s with one stuck chunk, while too little had been sent to be looked at. Pings now count too. That case was not seen again, nor made to happen.

The simulator does not model round trips, so it meets these verdicts only as probes that end at any moment.

## Healthy links that were suspected

| what happened | now |
|---|---|
| Both workers of a rack behind half a link were evicted. Three of their four flows crossed the uplink, and their probes read a quarter of the truth. | A flow within the rack must be slow too. The same job then had no probe and no eviction, through two spikes. |
| We think that those probes counted packets as lost that had only waited in the queue. That was not shown. | Packets that the peer reports as duplicates no longer count. A lossy link still reads 13% to 22%. |
| A flat ring's pace can need 85% of a link, and one probe under that was a verdict. | It must also be under half of what the link has itself carried in a round, or under 60% of that pace. Only a unit test shows this. |
| A probe that found nothing cost a job's first steps about 1 s, and a retest's partners then probed too. | A link that carries what it always has is probed once its delays add up to 1 s. A partner ignores shorter delays. |

A comparison that comes after the verdict is now kept, so the return usually needs none.

## Still open

- **Kills.** In 40 s of that row on a busy machine, goodput was 86.5%. Absent workers cost 4%, three kills in the middle of a sum 0.6 s each, and most other steps 0.2 s with no longer wait for the sum, probably for want of cores. Nothing was changed for it.
- A link at 30% still takes two or three slow steps to find. Five illnesses at once lost 7 s, and 13 s with the first version of this work.
- A fault in the step after a view change is found half as fast.
- A rack's only member cannot be told from its uplink, and is evicted if that is slow.
- **97% needs more than this.** By these figures the rehearsal's 20 freezes, 4 deaths, slow link and partition cost about 22 s of the 36 that it allows. Each 10 ms of a healthy step costs 7 s more.
- **A flush behind narrow uplinks can still evict healthy workers.** Eight in racks of two, with uplinks of half a link, had one evicted as partitioned and then both of its rack as slow. That was one run of seven on busy cores. 1314e3e6 had none in seven, though many more probes. A flat ring had none in four runs, which no test repeats.
