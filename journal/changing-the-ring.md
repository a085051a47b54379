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
  record may have been written, acted on by a member that we now cannot hear, and lost. Each member
  that sees the empty store becomes a *witness*, and promises to take records only from the store.
  With enough witnesses, no lost ring can commit. If the lost record may have committed the attempt in
  flight where we would abort it, restoration is refused.
  Real kills met that refusal about one time in nine. So if most members are ready, the attempt is
  now committed instead, and the rest replay it. Only a near tie is still refused.

We considered making every record take effect only once a majority has stored it. That never refuses,
but it is Paxos, and a fleet that needs it should use etcd.

The second wrong guess was that `min_workers` makes any two rings overlap. Newcomers count towards it,
so they need not. The simulator found that: see [simulator.md](simulator.md).

The first test with real sockets found a third. Restoring as soon as there were enough witnesses left
out a healthy member that had not yet looked at the store. The writer now gives the others a second.
