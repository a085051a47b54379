# A restart that is told `StaleGradient` raises at the top of its loop

**Fixed.** A tester of the core found it by reading, and showed it with workers and store as separate processes. It passes without its trigger.

**How it shows.** A NumPy script loads weights after `join`, and takes a mean above its step. At `min_workers` of 3 out of 3, a restart is given the job's state again and `StaleGradient`, as documented.
It goes back to the mean, and raises `CallMismatch`. So does each later life, and the job never goes on (P36, P37).

**Cause.** `_check_start` raises before the ring counts a try at the step. The ring waits, so the second copy is of the same round, and the repeat is taken for a new call.

**Fix.** That error counts as a try. A mean of the loss then still raised, since the repeat has other values once the weights are the job's.
So a repeat's values are not compared if the worker came by a copy, and its first values are not in the answer. A part under its name may be its last life's.

**Test.** `test_a_restart_may_go_back_to_its_loops_top_after_a_stale_gradient`.

**Attacked** by a tester of the ring's last fixes, with three workers and the store as separate processes. A streaming restart that went back to two means of its weights passed, at `min_workers` of 2 and 3.
One that repeated only `begin()` [was given a wrong answer](a-call-after-a-stale-begin-passes-for-a-repeat.md), which is fixed.
