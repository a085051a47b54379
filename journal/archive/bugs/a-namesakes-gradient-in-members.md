# A step listed a worker for the gradient of a living namesake

**Fixed.**

**How it showed.** In about one simulated schedule in 500. A worker was cut off and replaced on another machine, and the
old process was admitted again first. The new one replayed steps that listed its name, as if its own gradient had counted,
until it found that its name was taken. The sums were right.

**Cause.** A copy had to be from after an earlier life that had ended. One that went on was not covered.

**Fix.** A worker that can be given a model replays no step that lists its name, unless its own gradient may be in it. It
asks for a later copy.

**Test.** The simulator checks every step that a caller sees. Seed 107 fails without the fix.

**Cost.** Such a worker may fetch another copy before it learns that its name is taken. A job that shares no model is as before.

**Attack.** It was read, and `earlier_life_in_members` still says OK. A sweep of 370,000 rough schedules then broke it once, at seed 8660183829. A worker
had sent its gradient, and missed the next ring, in which its namesake counted. Not knowing its own gradient's fate, it replayed that step. A gradient
now may have counted only in the ring that it was sent in. `a_worker_that_has_missed_a_ring_is_not_named_for_a_gradient_of_that_ring` runs that seed,
which a change to the protocol's messages can make stale.

That second fix was attacked by someone who had not written it, and held. By reading: a name in the step of the ring that a gradient was sent in can only be
its sender's, restarts of the attempt and a write-off included, and a wrong "no" costs only a copy. The seed still fails without the fix, and
`earlier_life_in_members` says OK. 41,000 schedules that were crowded with doubles, cuts and pauses found nothing. That says little, since the 25,000 of
them that also ran without the fix found nothing then either.
