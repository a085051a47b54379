# Poor messages

**Fixed.**

**Found by.** Trials as a new user, and attempts to break the agents.

**How it showed.** `--names 'n[1-2'` was accepted, and an MTU that shrinks after the first step was said not to be named.

**Cause.** A name that did not match a range was taken as it stood.

**Fix.** A stray bracket or a falling range is refused. The warning at a resume already names a `Job`'s pause. The MTU needed no change: it was named in each of eight trials in which a path began to drop large packets.

**Cost.** None.

**Test.** `test_options_that_make_no_sense_are_refused`. `test_a_path_that_narrows_after_the_first_step_is_named` passed without a change.
