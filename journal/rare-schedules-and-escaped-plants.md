# Rare schedules, and plants that escaped

## The fleet family failed one seed in 15,000

Two seeds of 50,000 failed with `recovery: not healed`, for three causes.

| seed | cause | fix |
|---|---|---|
| 21474847589 | A trainer was found slow before two rounds had committed, so the ring's period was zero. Its next turn was then 33,554,429 rounds away, and it never counted again. | Nobody is found slow until the period is known. |
| the same | The straggler then had its turn at round 512, as [the guide](../docs/failures.md#a-late-worker) says. The checker allowed that wait only in the family of sick workers. | **The checker is laxer:** it allows a straggler's turn too, but only in a ring that is whole and steps. |
| 21474863999 | A member heard of many reports, and then all that had told it died. It calls only on members that it has not heard of, and its turn at the store was over 20 s away. So its caller was told nothing. Among 1,000 that turn can be half an hour away. | After 5 s with no word of the store, it calls on the others too. |

## Five plants escaped

Later changes had closed the way that each script took. We put each plant behind a switch, and compared runs of one seed with and without it.

| plant | why it escaped | now | seeds of 200 that catch it |
|---|---|---|--:|
| closes with no wait for its neighbours | After a random cut, the checker excuses a worker that names the dead. | A script mutes the closer, and asks that the rest be told of a close. | 184 |
| blamed on its way to a rollback | A leaver no longer has others skipped. We found no other way to skip a member there. | The same rule spares one that sent a gradient and gave it up to load: `rush`. | 101 |
| a joiner that asks again | Only one run in four had a model in slices. | The script asks for that. | 7 of 100 |
| no room for a snapshot | Witnesses now turn the lone snapshot down, so the joiner is no later. | The script asks that its first copy be its only one. | 188 |
| a relay has given a snapshot up | Witnesses show each joiner that the slices are lost. | The holders die only once all joiners are in line. | 8 |

A quicker view change then let three more escape, which only a few random seeds had caught. Any change of timing can do that to a plant with no script.

| plant | now | seeds that catch it |
|---|---|--:|
| a member that cannot hear of the last commit | A script crashes two of four as a round ends. | 3 of 200 |
| a tie ends a healthy worker | A script stops the ring twice, before all have a result. | 20 of 200 |
| replayed on another state of the codec | It is hunted in the fleet family, and still has no script. | 2 of 1,426 |

## A ring gave up on a worker that was fetching its copy

A ring that can only go on with both ends of a partition waits a second for an absent worker to replace one. A worker that needs a copy takes longer.
Its script failed none of 1,500 seeds before the view change became quicker, and 4 after. All four fetched a copy.
The copy was slow because only the member that had been to the store knew that the ring was blocked. The others waited for their callers to seem stuck before they bore witness.
Now a blocked member that is asked for a copy tells the others. They answer at once, so that one seed's copy took 0.2 s and not 1.3 s, and the ring waits up to 3 s more.
The longer wait alone broke the script that asks for the next ring within 1.5 s. With both, the two scripts pass 3,000 seeds each.
The wait is bounded, since a real copy can take minutes and the cut may heal meanwhile. Such a ring still fails again until the worker is there.

## The owed sum

The simulator's backend shared an owed sum out in a flush, where the runtime keeps it. It now keeps it too, and adds a second owed round to it. Jobs with owed rounds also draw plain flushes.
