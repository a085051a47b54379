# Silence is no proof, and every rank counts

## The problem

A ring trains on for 450 s without the store. Its agents cannot answer meanwhile, so spares on the store's side took it for dead. They [started a second run](bugs/spares-start-a-second-run-beside-a-live-one.md) after 21 s, or [had it killed](bugs/spares-end-a-job-that-only-lost-the-store.md) when the cut healed.
And a launch succeeded whenever no failure was on record, so it did [without a step](bugs/a-launch-succeeds-without-a-step.md), [without rank 0](bugs/a-job-of-join-succeeds-without-rank-0.md), or [without the ranks of a resize](bugs/a-shrunken-job-succeeds-without-some-ranks.md).

## The rules

**A ring needs the store to go on without any of its members.** So one member that has stopped is proof that a cut-off ring has. `launch/silence.py` looks for such a member in the stored view, and [the guide](../docs/launcher.md#silent-hosts) lists what counts. Until it finds one, no generation stops or starts, no other launch takes over, and no silent seat is given away unless the ring itself says that it goes on without that seat.
A stuck member may step again when a cut heals. But its agent answers, and kills it before the next generation starts.

**A generation keeps all its seats.** A killed rank is excused only if its generation has had a ring, and an empty seat 0 is always owed.

The roster's format has not changed.

| other evidence | why not |
|---|---|
| Any seated agent that answers | Its worker may have been evicted, or be a stand-in. |
| A `Job`'s folder lease has lapsed | That is silence too. A rack that loses its uplink loses the store and the bucket at once, and trains on. The folder's log would keep the checkpoints right, but two rings would step, and the healthy one would be ended. A live lease proves life, which can only lengthen the wait. |
| The members refuse connections | So does a firewall. On the member's own machine, the rendezvous' proof is used. |
| A new agent has the old host's name | A replacement pod has it too. It must also have the old address, unless the store has lost that. |
| One agent had said that it was leaving | Its script may ignore SIGTERM until the grace is over. Most of them must have said so, as when a scheduler ends a job. |
| Start the same generation again, and let the rendezvous wait | The seats would be gone, so the healthy workers would still be killed at the healing. |

## What it costs

| when | before | now |
|---|--:|--:|
| Some of the ring's hosts die | unchanged | unchanged |
| All die, and one reboots | about 20 s | about 20 s |
| All die, and only other hosts or new pods come. This includes a job on one host | about 20 s | 600 s, or until `ringsum hosts --gone` |
| Most die outside lockstep, while the store is empty or doubted, and not all come back | about 60 s | 600 s, or until `ringsum hosts --gone` |

An etcd that serves no metrics is always doubted. An agent counts the 600 s from when it first saw the silence, so one that arrives late waits longer.
It counts the agents' silence, and not the ring's. A ring that renews its lease while none of its agents can answer, as when they are frozen and the spares cannot reach it, is replaced then, and stops when it next reads the store.

## The check

`tests/launch/test_rules_across_cuts.py` runs the real agents against a plain model of rings, leases and one cut. It draws cuts, deaths, reboots, drains, resizes, wiped stores, spares and exit codes.
At 02a09384, 38 of its first 100 seeds failed: 15 ended a healthy ring, 8 took a stepping host's seat, 9 succeeded without a step, and 6 stood still.
It also found that [new hosts on an empty store](bugs/new-hosts-on-an-empty-store.md) can still end a healthy ring. It passes with 1,000 hosts, and at 1,260 seeds of 2 to 8 hosts, two of which first showed [another bug](bugs/old-spares-take-their-launch-for-abandoned.md). It keeps one agent that knows the roster on the store's side when it wipes the store.
