# Two seeds of fleets fail

**Fixed.** Neither gave a wrong answer. They were found among 30,000 seeds of the family of fleets. Each seed is a test, which a change to the protocol may shift.

## 21475040500: a joiner goes between two old snapshots

**How it showed.** `recovery: not healed`. After mass leaves, a ring of two is short of its `min_workers` at round 18, and its only joiner gets no copy.

**Cause.** One member still held a snapshot of round 8, and the other one of round 15. Neither could speak for the other's. The joiner avoided only the last that it had tried, so it was offered each in turn, for the 30 s that a snapshot is shared.

**Fix.** After a snapshot that lacked witnesses, a joiner takes none that is over a round older. Two snapshots of neighbouring rounds can still cost it those 30 s.

## 21475049335: a leaver waits a step too long

**How it showed.** `flush: w11 waits in vain`.

**Cause.** A commit found that `min_workers` needed the leaver, so it chose no way out. Its time to stay then ended, and the next view voided the count of leavers. It asked for its flush only after another count.

**Fix.** A leaver that is still needed when its stay ends chooses the flush at once (`end_stay`).
