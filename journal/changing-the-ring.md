# Changing the ring without a leader

After a fault, someone must learn where every survivor stood, and write one record. This is the
slowest thing that ringsum does, and it has to work over a network that is, by assumption, broken.

## Who gathers the reports

These figures are arithmetic for 1,000 workers, not measurements.

| option | cost | what goes wrong |
|---|---|---|
| each member writes its report to the store | 1,000 writes a change, and 1,000 reads of a 60 kB record | floods etcd; a member that reaches its peers but not the store is lost |
| all report to a leader | 1,000 sockets and handshakes at one worker | the leader must be chosen, watched and replaced, and each replacement costs a timeout |
| a leader with 32 deputies | 64 sockets | the same, twice over |
| datagrams to a leader | one socket | our own cryptography; does not see a cut that only TCP suffers |
| **gossip a tally over the links that exist** | no new sockets; about 10 rounds of 300 bytes a link | needs probes, where the links have split the graph |

The tally only grows and its merge is blind to order, so it needs no leader, and one-way cuts and
faults during a recovery are not special cases. Members are never more than a turn apart, so 1,000
reports are two or three bitmaps. Anyone whose tally accounts for every member may write. To spare
the store they take turns in doubling ranks: one member, then two more 250 ms later, then four. The
record spreads over the same links, announced and then pulled, so each member receives it once.

Requests to join or to hand a residual over are not gossiped. The member that holds them goes first.

### The storm

The table's "about 10 rounds of 300 bytes a link" was true of one death. The first time that 50 of 1,000
workers really died at once, the ring never recovered. Each survivor that found a dead member added an
accusation of its own, which was news, and each piece of news went to some 30 neighbours. By our estimate
that was more than the links could carry, and the news of the next record waited behind it.

Now the dead are one bitmap, whoever found them. News goes at once only along the tree of votes, and to
other neighbours four at a time. While a record is spreading, nobody probes or reads the store.

| 1,000 workers on one machine, one trial each | one killed | one silent | 50 killed at once |
|---|---|---|---|
| before | 2.6 s | 5.1 s | not in 120 s |
| after (`ff03f03`) | 1.8 s | 4.4 s | 2.1 s |

The simulator could not have shown it: its links have no limit on their rate.

## Not waiting twice

Silence takes `patience` to detect. A gatherer that then waits `patience` for the silent to report
needs 6 s, and the bound is 5. So an accusation counts as an answer: the record is written as soon
as everyone has reported or been accused. Only members whose every neighbour went with them are
waited for, and for a quarter of `patience`, since they fell silent at the same time as the accused.

## A coordinator with no disk

A process cannot tell an old disk from a current one, so a coordinator that keeps a disk must
distrust it anyway. Ours keeps none, and the members restore it.

- If the ring is healthy, one member sees the store empty and waits for a step that began afterwards
  to commit. Every member voted in it, so none had stopped, so there is no later record to have been
  lost. It writes the record back. No step is delayed.
- If the ring has stopped, a majority is not enough by itself, which was our first wrong guess. A
  record may have been written, acted on by a member that we now cannot hear, and lost.

We built two answers to that.

| | witnesses (up to `9f688a3`) | **backers** |
|---|---|---|
| a record takes effect | when the store has it | when so many of the old ring back it that no rival can |
| the second writer | must reason about what a lost record may have decided | need not: nobody has acted on it |
| a call that raised `StepAborted` counts after all | 1 schedule in 400,000 | never, in a million |
| a residual that exists is written off | allowed by the checker | never |
| rules that the simulator's checker had to excuse, for an empty store | 3 | none |
| schedules that end refused, of all | 3.06% | 2.06% |
| real kills in mid-commit, with an empty coordinator, refused for good | 8 of 66 | [0 of 60](fault-testing.md) |
| cost to every change of ring | none | one more round of gossip |

We had turned the second down as "Paxos, and a fleet that needs it should use etcd", and then spent
three fixes narrowing the first's corner without closing it. That was the expensive wrong guess. Backing
is far less than Paxos: a member backs one record for good, and there are no ballots, since the store
nearly always offers only one. If it forgets at the worst moment the vote may split, and the job then
refuses. It replaced three special cases in `decide.rs`.

One thing still rests on the store, which is why [an old etcd must be noticed](an-old-etcd.md). A majority that has died can back nothing, yet with etcd the job
must survive that. So a member counts as harmless if it was dead while the store still held the record:
it cannot have backed a rival, since none existed yet.

The simulator found two bugs in the new rule within a minute. A worker that left took its backing with
it before anyone had heard, and a job that restarted as a whole could go on from a rival that had lost.

A review found a third, which gave wrong answers: a record's id came from the store's version, which etcd
uses again. See [simulator.md](simulator.md#a-store-that-comes-back-old).

The second wrong guess was that `min_workers` makes any two rings overlap. Newcomers count towards it,
so they need not. The simulator found that: see [simulator.md](simulator.md).
