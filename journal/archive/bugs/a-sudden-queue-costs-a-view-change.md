# A sudden queue on an uplink costs a view change

Fixed: a ring now waits up to 2 s for a silent member if another member of its rack does not acknowledge either. Long round trips also excuse more silence.

**The problem.** With [two accounts](../../two-accounts.md), `test_a_rack_behind_a_slow_uplink_is_not_taken_for_silent_and_is_named` failed in 4 runs of 29, where 366eaa30 failed in none.
Its job reached ring 2, as a rule with all 16 members. Once a healthy member was evicted.

**The cause.** At 16 members a worker is overdue after 400 ms without a heartbeat. The first step behind the slow uplink fills its queue at once, before TCP has measured a long round trip.
The ring had stopped within a second. The old codec's healthy steps took 2.3 s in place of 1.1, and presumably taught the detector a longer timeout.
My first guesses were the limit of 3.3 s on silence, and then a dial that timed out. Logs of the links showed neither.

These runs slow the uplink, and look for a second ring 5.5 s later:

| option | runs that failed | against |
|---|--:|---|
| none | 4 of 17 | |
| always wait as long as the watched member's whole rack is worth | 0 of 77 | The simulator's bound on recovery from one frozen worker fails. |
| **wait so only while a rack-mate leaves our data unacknowledged** | 0 of 45 | A rack that is cut off is bypassed up to 2 s later. |

A frozen process's kernel still acknowledges, and so do a dead machine's rack-mates. The simulator has no queues and never gives this sign, so only the lab's test covers it.

## It came back with the stars

[Stars](../../stars-and-sites.md) put about a fifth more bytes on that uplink, so its queue overflows. The test then failed in 4 of 16 runs on a busy machine.

We first blamed the rule above, since the log's first line named a silent member outside the slow rack. That line only explains a slow step.
Printing each verdict showed the cause in all five failures that we caught: one link had been silent for 4.8 to 7.3 s, at round trips of 1.1 to 1.7 s.
The limit was 4.4 round trips, but after a loss TCP's own timer stood at 5 to 7 s.

| option | runs that failed | against |
|---|--:|---|
| a member also waits while two other racks do not acknowledge | 4 of 25 | It mends another case. |
| a window of 48 chunks, from 64 | not counted | The queue still overflowed. |
| cap TCP's timer | not tried | Below the round trip it resends needlessly, and it also shortens a connection's life in a partition. |
| **the limit grows with the square of the round trip** | none by silence, of 24 | Behind such a link, a dead machine is found later: after 13 s at 1.5 s, from 6.6. The most is still 33 s. |

One of those 24 failed in another way. A member of the slow rack measured its own link at 7 of 25 Mbit/s, and was evicted as slow. That is K48: see [one probe at half](one-probe-at-half-convicts-a-healthy-link.md).
