# A warm spare skips rank 0's export

**Fixed.**

**Found by.** A black-box check of the launcher and the fleet at 02a09384.

**How it showed.** The command was a shell that exports if `RANK` is 0. A warm spare took rank 0, nobody exported, and the launch succeeded.

**Cause.** Only the waiting Python is told its place. Its shell kept the placeholder.

**Fix.** A warm script that is not the command itself ends, and its host starts cold.

**Cost.** A script behind a shell or a wrapper is no longer kept warm. If the spare is seated before its script has come so far, that costs its worker one restart.

**Test.** `test_a_spare_whose_script_runs_in_a_shell_starts_cold_so_that_the_shell_has_its_rank`.
