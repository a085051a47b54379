# A gradient from before a copy counted, after its call was interrupted

**Open.**

**How it showed.** Once in a million simulated schedules, at seed 4415211880. An evicted worker was in a call with its gradient for round 2, and
loaded a copy of round 3 there. Its caller was interrupted before the call had returned, and called again with that gradient. It counted in round 3.
It has not been tried with real processes.

**Cause.** Not traced. It seems that only the interrupted call knew that it owed its caller a `StaleGradient`.

**Fix.** None has been tried. The worker, and not the call, could remember that its caller has yet to be told of the copy.

**Test.** `a_gradient_from_before_a_copy_does_not_count_when_its_interrupted_call_is_made_again` runs that seed, and is expected to fail.

**Cost.** None.
