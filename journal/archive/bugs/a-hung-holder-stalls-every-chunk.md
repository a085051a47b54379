# A member that hung with a slice of a snapshot cost a joiner 30 s for each chunk

**Fixed.**

**How it showed.** In about one seed in 1,000 of the simulator's script of a hung donor. A joiner that the ring needed
still lacked part of a model of 1 MB after 200 s.

**Cause.** After 30 s the joiner turned to the spare holder, but only for the chunks that it had just asked for. Their
arrival counted as progress, so it waited as long again for the next.

**Fix.** A holder that has kept the joiner waiting in vain is asked last from then on.

**Test.** `a_joiner_waits_only_once_for_a_holder_that_hangs`.

**Cost.** None. The first 30 s remain, in 13 seeds of 2,500. A small model meets them too, if a stuck ring offers it in place.

**Attack.** With the fix taken out, the script fails at its limit of 42 s too. `hung_donor_stops_job` still says OK.
