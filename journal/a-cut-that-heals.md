# Who goes when a cut heals just too late

In 1,008 faults, five healthy workers were left out during `flap` and `storm`. The logs show one cause for all five.

A worker is cut off for less than `patience`. But TCP tries again after 0.2, 0.6, 1.4 and 3 s, so its links come back
one by one, and some too late. The first to run out of `patience` stops the ring. The victim's report gets out by a link
that is back, so the ring sees two live members that have lost touch, and breaks the tie by place. That can go against
the neighbour. The victim's next link then runs out in the new ring, and so on: once, two neighbours went before it did.

To make it common, we cut one worker off for 1.5 to 3 s, 180 times, in jobs of 5, 7 and 13 on all three schedules.
Each row has the same seeds, and no run broke a promise.

| | cuts that cost a bystander its seat |
|---|--:|
| before | 29 |
| **a member at such a cut steps down, if it has lately lost most of its neighbours** | **6** |
| and it accuses all of those as soon as one runs out | 3, but they cost 7 seats |

The six that remain were all in flat rings. We believe that the victim could speak and not yet hear, so it never
learnt that the neighbour it had accused was alive. The third row was meant for those, and was thrown away. When the root of the votes
accuses everyone, the tally looks complete before the others have reported, and they are left out as silent.

We did not build these:

- Stepping down on losing most neighbours, cut or no cut. In a split, that is true of many on the larger side.
- Making TCP try more often (`TCP_RTO_MAX_MS`). It needs Linux 6.15, and would flood [a slow link](a-shared-slow-link.md).

The other 20 of that campaign's 25 are no defect. A split had stalled the whole ring, and when it healed, the first
`min_workers` to find one another went on, and the rest followed. Waiting for them would lengthen every such stall.
[That was wrong](wrong-evictions.md): it costs a tenth of a second.
