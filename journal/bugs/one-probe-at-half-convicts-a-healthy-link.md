# A healthy link is found slow by one probe

**Partly fixed.**

**Found by.** `make faults`, whose labs have no slow link.

**How it showed.** Three labs of 34 evicted a healthy worker as slow, on links of 10 Mbit/s. Two probes read 4.6 against 9.0, and 6.4 against 12.9. The third read 0.9 among flushes, and needed no comparison.

**Cause.** One probe convicted a link if it read under 60% of another's, and under half of what the link had carried. But a probe shares its partners with those that it is compared with, and buffers flatter what was carried. The third reading was not traced.

**Fix.** One probe must now read under 40% of both. And no probe begins before delays have come to a second, which leaves fewer chances.

**Left.** A probe that reads far too low, as in a flush or behind a narrow uplink.

**Cost.** A link at 40% to 50% needs a second probe, and one that delays a step by under a second is found a step or more later.

**Test.** `one_probe_at_half_the_usual_rate_convicts_no_link_whatever_it_seems_to_have_carried`. None shows what is left, since the reading has not been traced. A lead: a probe's rate is divided by up to 11 for lost packets, even if its own flood caused the losses, and 10 Mbit/s over 11 is the 0.9 that was read.
