# A slow save raises `OverflowError` if the timeout is infinite

**Fixed.** A tester of the core found it by reading, and showed it with workers and store as separate processes. It passes without its trigger.

**How it shows.** With `Collectives(ring, timeout=math.inf)`, a save whose function outlasts `step_timeout` ends every worker, and is not made. With 1,800 s it is waited for.

**Cause.** `_Attempt._stage` works out its number of polls by `math.ceil(timeout / poll)`.

**Fix.** It compares `waited * poll` with `timeout`.

**Test.** `test_a_slow_save_is_waited_for_with_no_timeout`.

**Attacked.** A tester of the saves ran three workers with no timeout and a save of 13 s, at whose end the first writer was killed. The second made it, and the job succeeded.
