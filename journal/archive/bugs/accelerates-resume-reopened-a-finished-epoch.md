# Accelerate's resume reopened a finished epoch

**Now.** Ended by [the rule for a framework's resume](../../the-frameworks-resume-is-its-own.md): the script calls `end_epoch()`, or is refused.

**Partly fixed.** A count of each epoch's samples after a kill found it.

**How it showed.** A script that ends each epoch by `break` had epochs of 8, 4 and 4 steps.

**Cause.** Only an exhausted pass ended an epoch.

**Fix.** The checkpoint keeps its batch, and gets a small note once the script goes on to the next epoch. A first fix took every `break` for the end, and a trial of it found that a script which breaks at its time limit lost the epoch's rest.

**Cost.** A kill between that save and the next epoch's top still reopens the epoch, since nothing has yet shown which kind of `break` it was. No program can mend that: a script that breaks at its time limit makes the same calls until the kill, and needs the epoch's rest. `test_a_kill_after_a_break_and_its_save_does_not_reopen_the_epoch` shows that, and is expected to fail.

**Test.** `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `accelerate plain break`.
