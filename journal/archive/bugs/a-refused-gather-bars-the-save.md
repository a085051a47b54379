# After a gather that was too large, no call worked until the next step

**Fixed.** A tester of the core found it.

**How it showed.** A script caught `TooLarge` after its last step. Its barrier and its final save raised the gather's error again, and a smaller gather raised `CallMismatch`.

**Cause.** The error was raised before the call had taken its place, so it passed for an interrupt, after which the same call is to be repeated.

**Fix.** The refusal is an answer like any other. It takes its place, enters the set-up's log, and is raised last.

**Test.** `test_other_calls_may_follow_a_gather_that_was_too_large`. The finder's script is OK.

**Attacked.** On real processes a small gather, a step and seven saves followed a refused gather, in three jobs. A restart that recalls a refusal was not tried.
