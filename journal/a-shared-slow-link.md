# A slow link is not silence, and a shared one is named without a probe

When a machine's link or a rack's uplink fell to a tenth, its workers were left out as silent, and the status
sent the reader to look for a pause or a wrong address. The lab's tests had hidden this with `patience=60`.

## The cause

It shows with 16 workers, 25 Mbit/s and 12e6 values, even with one worker behind the link. We read `ss -ti` twice a
second. The chunks in flight were a tenth of a second's worth, and are now seconds' worth. Round trips jump past
TCP's timeout, so it resends needlessly and shrinks its window to a packet or two. Each ping then waits for the
one before it to cross the queue and be acknowledged. A link that carried nothing but pings had heard none for
2.7 s, while acknowledgements kept arriving on it. So we were wrong to think of pings stuck behind chunks on their
own connection: a connection of their own would not help.

| option | why not, or why |
|---|---|
| a longer `patience` | slows every detection |
| any packet is a sign of life | A paused worker's kernel acknowledges too. |
| pings by UDP | Immune to TCP's back-off, but it needs its own authentication and firewall rule, and would vouch for a connection that is stuck. |
| fewer chunks in flight | costs healthy steps, and they are sent before the link is known to be slow |
| **stretch `patience` by the round trip that TCP has measured** | A pause leaves round trips short, and a cut leaves them as they were. It sends nothing. |

Only the last was built. At first each link used its own round trip, but one with a single ping at the back of the
queue learns last, so it now also uses those of the worker's links that carry chunks. The stretch begins at 0.75 s
whatever the `patience`, since delayed acknowledgements alone make TCP expect 0.2 s.

One run each, 16 workers at 25 Mbit/s in fours, on a busy machine:

| slowed | values | before | after |
|---|---|---|---|
| a machine of 4, to a tenth | 12e6 | all four out as silent or cut off, twice in 25 s | all stay, and are named |
| an uplink, to a tenth of a link | 12e6 | the rack and a bystander out, twice | all stay, and the rack is named |
| one worker, to a tenth | 12e6 | out as cut off, back, and out as silent | out as slow |
| an uplink, to a twentieth | 3e6 | the rack out as silent | **the same** |
| an uplink, to a thirtieth | 12e6 | the rack out as silent | **the same** |

In the last two the port's queue holds 3.4 and 5 s, so `patience` is up before any late acknowledgement has come.
No rule can tell that from a cut in time. Dials and the change of ring have limits that are not stretched, either.

It hardly touches real silence. With a silent rack among 64 workers at 10 Mbit/s, the round trip on a link whose
`patience` ran out was 0.16 s at the median, and 0.95 s at most. Two builds ran side by side, 12 trials each:
recovery took 4.63 s at the median with the stretch (worst 5.01), and 4.55 s without (worst 4.76). Both were slow
for another reason: at that commit, a change of ring fetched etcd's metrics uncompressed.

## Whether to leave a machine's workers out

With silence mended, the probe found them one at a time: two of four in 45 s, with 32 workers at 100 Mbit/s. Steps
took 9 to 12 s meanwhile, since those two replayed over the same link, and take 6.2 s if all stay. Leaving all four
out at once is no better for them: each would replay for itself, over a link that has room for two. And a probe
sees only its own share of a shared link: one healthy worker measured 11 Mbit/s of 25. So they stay, as a rack does.

## Naming it

A turn tells of its one busiest flow, which has two ends, and the status named both. Now a flow counts 15% less for
each end that it shares with the last one told of. If one link is to blame, its flows win even so, from different
far ends. If all uplinks are slow alike, some flow elsewhere wins. The status names what three or more have in common.

- Our first rule only avoided the last *pair*. That would convict whichever rack two equally slow flows shared.
- A healthy job of four machines had a bottleneck in most steps, since flows inside a machine made the typical
  flow look idle. Those no longer count.

It named the right machine or rack in 7 runs of 7, among them each schedule, FIFO queues, and machines inside racks.
It named none in a healthy job of shared machines, nor with all four uplinks slow.
