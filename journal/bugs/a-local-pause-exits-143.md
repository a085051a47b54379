# A local pause exits with 143

**Fixed.**

**Found by.** A trial of the operator's commands.

**How it showed.** After SIGTERM has paused a `Job`, `run -n` exits with 143, where a fleet gives 75.

**Cause.** The code came from the signal alone.

**Fix.** It comes from what the workers state: 75 for a pause, and 0 if they ran to their end after the `Job`. A script that states neither still gives 143.

**Cost.** None.

**Test.** `test_a_pause_on_sigterm_has_a_fleets_exit_code`.
