# A healthy link is found slow by one probe

**Partly fixed.**

**Found by.** `make faults`, whose labs have no slow link.

**How it showed.** Three labs of 34 evicted a healthy worker as slow, on links of 10 Mbit/s. Two probes read 4.6 against 9.0, and 6.4 against 12.9. The third read 0.9 among flushes, and needed no comparison.

**Cause.** One probe convicted a link if it read under 60% of another's, and under half of what the link had carried. But a probe shares its partners with those that it is compared with, and buffers flatter what was carried. The third reading was not traced.

**Fix.** One probe must now read under 40% of both. And no probe begins before delays have come to a second, which leaves fewer chances.

**Left.** A probe that reads far too low, as in a flush or behind a narrow uplink.

**Cost.** A link at 40% to 50% needs a second probe, and one that delays a step by under a second is found a step or more later.

**Test.** `one_probe_at_half_the_usual_rate_convicts_no_link_whatever_it_seems_to_have_carried`. None shows what is left, since the reading has not been traced. A lead: a probe's rate is divided by up to 11 for lost packets, even if its own flood caused the losses, and 10 Mbit/s over 11 is the 0.9 that was read.

## Behind a slow uplink

`test_a_rack_behind_a_slow_uplink_is_not_taken_for_silent_and_is_named` failed 1 run of 36, since a member read its link at 7 of 25 Mbit/s.
We had the rack's four members probe every 5 s, and printed each reading. Of 210 probes 17 were under 17 Mbit/s, and the lowest was 8.4.

**The lead above was wrong here:** none of them had lost a packet. All but one were low only inwards, while the whole rack probed.
Each member floods the same three partners, so queues come to 0.2 s. A flow that begins a moment later then leaves slow start with a window of 40 packets, and gets 2.5 Mbit/s.

**Why they probed at all.** A flow within the rack had to be slow too, and any delay would do. In a round of 10 s, the flows over the uplink added 9 to 10 s, and those in the rack up to 2 s.
The latter came after a probe, so one member's probe set off the whole rack's in the next round.

| option | outcome |
|---|---|
| the rack's flow must reach half of the delay that most flows have | No change. With three flows of each kind, that delay is the rack's own. |
| **it must reach a third of the longest delay** | 3 probes in 200 s, each alone, and none under 21.7 Mbit/s. The row above had 5 in 100 s, four of them at once. |
| probe again until no other flood overlaps | Not built. It would find every slow link later, and probes that overlap would wait for one another. |

**Cost.** A slow link is not probed while one of its peers' is three times slower still. **Left.** Probes that overlap still read low, down to a third of the truth.
**Test.** `nor_if_the_flows_that_leave_its_rack_were_far_slower`.
