# One sick host ends a script's second job

**Fixed.**

**Found by.** A trial of real agents under faults.

**How it showed.** In a script's second `Job`, a restart that fails before it reaches that job ends the launch: the spare idles, and after `--grace` the healthy workers
are killed without a save.

**Cause.** The restart passes the first `Job`, which has ended, and reports that it has finished. The roster takes that for the launch's result.

**Fix.** Workers count the `Job`s that they pass, and the roster keeps the furthest stage. Only a script that ends at that stage gives a result.

**Cost.** None.

**Test.** `test_a_spare_replaces_a_host_that_keeps_failing_in_a_scripts_second_job`.
