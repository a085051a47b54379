# A signalled run exits 0

**Fixed.** [The launcher's redesign](../../stated-reasons.md) had caused it.

**Found by.** An independent attack on that, with real processes.

**How it showed.** A script whose own handler skips its second `Job` after SIGTERM counts as a success.

**Cause.** Code 0 after a `Job` was taken for the script's end. In a fleet, 0.2.0 did so too.

**Fix.** A script that is signalled after its `Job` counts as stopped, whatever its code. A signalled `run -n` never gives 0.

**Cost.** None.

**Test.** `test_scripts_that_quit_with_code_0_on_a_signal_after_a_job_are_requeued`.
