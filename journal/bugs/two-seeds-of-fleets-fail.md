# Two seeds of fleets fail

**Open.** Neither gives a wrong answer. They were found among 30,000 seeds of the family of fleets, and any change to the protocol may shift them.

## 21475040500: a joiner goes between two stale snapshots

**How it showed.** `recovery: not healed`. After mass leaves, a ring of two is short of its `min_workers` at round 18, and its only joiner never gets a copy.

**Likely cause,** from the trace alone. One member still holds a snapshot of round 8, and the other one of round 15. The joiner is offered each in turn, and the other member answers its census with `Unready`.

## 21475049335: a leaver waits a step too long

**How it showed.** `flush: w11 waits in vain`. Three views in three steps change the members, while a fixed `min_workers` first needs the leaver and then does not.

**Cause.** Not traced. Each of those views voids the count of leavers.
