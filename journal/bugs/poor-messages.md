# Poor messages

**Partly fixed.**

**Found by.** Trials as a new user, and attempts to break the agents.

**How it showed.** `--names 'n[1-2'` was accepted, and an MTU that shrinks after the first step is not named.

**Cause.** A name that did not match a range was taken as it stood. A path that has carried a large packet and then loses them looks like a cut.

**Fix.** A stray bracket or a falling range is refused. The warning at a resume already names a `Job`'s pause. **The MTU stays open**, and was not tried: it needs a probe with small packets, and a guess once blamed the MTU for every silent host.

**Cost.** None.

**Test.** `test_options_that_make_no_sense_are_refused`. `test_a_path_that_narrows_after_the_first_step_is_named` is expected to fail.
