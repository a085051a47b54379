# A local pause exits with 143

**Fixed.**

**Found by.** A trial of the operator's commands.

**How it showed.** After SIGTERM has paused a `Job`, `run -n` exits with 143, where a fleet gives 75.

**Cause.** The code came from the signal alone.

**Fix.** It is 75 if the workers have stated a pause, and otherwise still 143.

**Cost.** None.

**Test.** `test_a_pause_on_sigterm_has_a_fleets_exit_code`.
