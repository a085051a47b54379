# Lightning 2.4 resumed otherwise than an unbroken run

**Now.** Ended by [the rule for a framework's resume](../../the-frameworks-resume-is-its-own.md): ringsum refuses to keep a place inside an epoch on that release.

**Partly fixed.** The sweep of signals found it, on the oldest releases.

**How it showed.** After a resume, the batches were those of an unbroken run, but later scores were not.

**Cause.** Its loop steps the resumed epoch's schedulers twice, repeats a validation or an epoch's end, and cuts a due validation short.

**Fix.** The strategy clears each loop's `restarting` where that has served its purpose.

**Left.** 2.4 runs a resumed epoch's `on_train_epoch_start` again, so the case `lightning stream saving` is expected to fail there. So is `lightning_keeps_the_order_in_a_save_before_a_resumes_first_batch`, since a save in a resume's `on_train_start` seems to be from between two epochs.

**Cost.** None.

**Test.** `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, under `make oldest-frameworks`.
