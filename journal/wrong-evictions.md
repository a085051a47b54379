# Healthy workers that were evicted, and a bound that nothing held

## A worker and the coordinator freeze together

In 3 of 6 trials at 3c3dbe4, a neighbour was evicted and the frozen worker stayed. The neighbour had suspected it, rightly, but could not write a view.
When the worker woke and reported, the ring saw two living members and a suspicion between them, took that for a partition, and broke the tie by rank.
The cause is that a suspicion could never end. Now:

- The suspect *refutes* it, as in SWIM, and its observer withdraws it. At first any message from the suspect did that. The simulator showed
  one-way partitions then going through view after view, so it takes a round trip.
- A member that knows that it was paused, or lost most of its neighbours, says so in its report, and loses the tie. This replaces the runtime's
  [stepping down](a-cut-that-heals.md), which came a message later and could lose the race.

That gave 0 evictions in 10 trials, and we took it for done. The test then failed once, at a load of 80. With the store waking within 40 ms of the worker,
on two cores, 1 trial in 56 did the same. By our reading of the code, the worker's routine look at the store, from before the freeze, was answered first, so it
wrote the view out of turn, and a writer always stays. A unit test shows that. Now nobody writes before its turn, and such a member leaves it to the others. None of 112 such trials
evicted a neighbour since, which at that rate is little proof by itself.

## The 39 evictions of the last campaign

All came as a partition that had stalled the whole ring healed, and [we had called that no defect](a-cut-that-heals.md). It is one, since it can evict
nearly half of the ring. Links come back one by one, and the first `min_workers` to meet went on. Suspicions from during the partition evicted still more.

Now a suspect that reports late tells the ring that a partition is healing. The writer then waits until all have reported and no suspicion stands, or for
`heartbeat_timeout`. 72 such partitions, in rings of 7 and 13, with the same seeds:

| | workers that the fault had spared, evicted | all evictions | mean stall, three ways | mean stall, from the store |
|---|--:|--:|--:|--:|
| 3c3dbe4 | 55 | 240 | 10.82 s | 6.16 s |
| with the wait | 0 | 66 | 10.92 s | 6.23 s |

So the wait that we had feared costs 0.1 s. Of the 66, 54 were a minority that had been cut off for longer than `heartbeat_timeout`, when the majority reached
the store before it reached them. We left that. The other 12 came in partitions that healed within a second of being noticed, and the wait now
starts sooner; we did not run the 72 again.

One-way partitions had a rarer fault, 1 in about 190,000 schedules: the few members that could hear each had more suspicions than the many deaf ones, and so
were evicted, and the new ring never heard of itself. A member now says when it has seen the report of the other end, and the deaf go first.

## The bound

With a 20 s sleep before the store's swap, every test passed. The simulator allowed twice the timeout and 5 s more, and real faults had no limit but 120 s.

The simulator now adds up [the documented table](../docs/guarantees.md#the-bound-on-recovery) for each run, with a conditional row only where its condition
holds. It catches a planted delay of 0.5 s at seed 38. Holding it exactly showed three things that the table had left out, each in about one schedule of 50,000:
survivors with no link between them must probe for one another; a worker may return once across a partition that is still there; and a deaf member may report late.
Those are now in the table. A fourth was the simulator's own: its last fault could strike while a call to the store still hung from an earlier one.

`ringsum check` now fails on a late recovery. Tests allow it 8 s more, and the campaign 2 s.
