# One fault in a flush on slow links evicted most healthy workers

**How it showed.** 64 workers behind slow uplinks, one of them cut off in a flush. Each new ring began the flush again and evicted more, and no step committed.

**Cause.** Open links are given longer when round trips are long, but a dial had a fixed 3 s for its four. A new ring dials new neighbours just as the flush fills the queues.

**Fix.** Dials and calls are given eight of the longest round trips of the last 30 s, up to ten times the usual. That may grow during a dial.

**Test.** `a_dial_is_given_longer_when_queues_fill_meanwhile_but_not_for_ever`, a unit test. The whole case needs root and minutes. Run once before and once after, it evicted 41 healthy workers and then none.

**Cost.** Where queues are long, a dial to a silent host takes longer to fail. Each link's round trip is read every 0.4 s.

## Attack

Read only: the longer wait is bounded, and no safety rests on it. The case was not run again.
