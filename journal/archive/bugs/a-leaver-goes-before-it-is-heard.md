# A leaver closed before its acknowledgement was heard

**How it showed.** The simulator's script of a leaver and a wiped store failed at seeds 624, 929 and 1419: the rest
waited for ever for the fourth acknowledgement.

**Cause.** The leaver entered the view by its own acknowledgement, told its neighbours and two members, and closed,
whether or not any of them could hear it.

**Fix.** If the view needed a quorum, the leaver shows it to one member after another until one answers from it, or
`heartbeat_timeout` has passed.

**Test.** `a_leaver_stays_until_its_acknowledgement_has_been_heard`, over 3,000 seeds.

**Cost.** After a store has forgotten, `leave()` takes a round trip longer, and at most `heartbeat_timeout`.

At first the leaver that stayed could ask for admission again, and so put a dead member in the next ring (seed 504 of the
random schedules). One that has been flushed now never asks.
