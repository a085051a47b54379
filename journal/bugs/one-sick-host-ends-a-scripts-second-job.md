# One sick host ends a script's second job

**Open.**

**Found by.** A trial of real agents under faults.

**How it showed.** In a script's second `Job`, a restart that fails before it reaches that job ends the launch: the spare idles, and after `--grace` the healthy workers
are killed without a save.

**Cause.** The restart passes the first `Job`, which has ended, and reports that it has finished. The roster takes that for the launch's result.

**Fix.** None has been tried. There should be no result while another worker is in a later ring.

**Test.** `test_a_spare_replaces_a_host_that_keeps_failing_in_a_scripts_second_job` is expected to fail. It runs the real agents and rules, with stand-ins for the
workers, the store and the clock. A fix that changes what a `Job` reports must change its stand-in too.
