# A sudden queue on an uplink costs a view change

**Open.** `test_a_rack_behind_a_slow_uplink_is_not_taken_for_silent_and_is_named` fails in about one run in seven. Its job reaches ring 2 with all 16 members.
The cost is one repeated step. Nobody is evicted, and the rack is still named.

| build | runs that failed, several at once on a busy machine |
|---|--:|
| 366eaa30 | 0 of 29 |
| with [two accounts](../two-accounts.md) | 4 of 29 |

**What is known.** The second ring forms 3.1 to 3.4 s into the first step after the uplink slows. That is the limit on silence, counted from the step's start.
Members in the slow rack hear of the new ring 1.1 to 1.5 s after the others. Before the fault, steps now take 1.0 to 1.3 s, where they took 2.3 s.

**A guess, not confirmed.** The rack's four members put about 1.2 MB into the uplink's queue at once, which is nearly 4 s.
The detector stretches its limit by the round trips that TCP has measured. But a member whose only peer in that rack is last in the queue gets no acknowledgement before its limit.

**What might mend it.** Heartbeats could carry the longest round trip that their sender has seen, as they carry overload. That needs the simulator first.
