# A hang in the step after a load costs `step_timeout`

**Open.**

**Found by.** Lab 5 of `make faults`.

**How it showed.** A trainer stalled just as all loaded a checkpoint, and another worker was killed. The next step came after 10.1 s, against a bound of 1.1.

**Cause.** That step skips nobody, as the guide says, since a member that has not loaded would decode other bits. The ring knows only that some member has loaded.

**Fix.** None was built. The guide of 0.2.0 promises that this step skips nobody. By reading, each design breaks a script that relies on it, or another promise:

| design | what breaks |
|---|---|
| Send the loaded state to the late member, and skip it | A script that calls `catch_up()` before its load is given the next step, and loads one step too late. |
| Skip once all have loaded | A script that loads twice between two steps, as to evaluate its best model, is skipped between the loads. |
| Evict the late member soon | Compute under `step_timeout` is to remove nobody, which the labs' `slow-compute` checks among the same rollbacks. |

The lab's bound on a stall does not allow for a rollback that falls into it, so that lab and the guide cannot both hold.

**Test.** `a_script_that_hangs_in_the_step_after_a_load_is_skipped` is expected to fail. Without the load the same script passes.
