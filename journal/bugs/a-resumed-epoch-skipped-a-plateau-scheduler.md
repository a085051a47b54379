# Lightning's resumed epoch did not step a plateau scheduler

**Now.** Stock Lightning does this too. The repair below went with [the rule for a framework's resume](../the-frameworks-resume-is-its-own.md).

**Partly fixed.** A reading of Lightning's loop found it.

**How it showed.** After a resume inside an epoch, the rate fell an epoch later than in an unbroken run.

**Cause.** Lightning counts the whole resumed epoch as a restart, in which it may lack the metric.

**Fix.** The restart ends with the epoch's batches, if the metric is there. A checkpoint from an epoch's end comes before that scheduler's step, so it records the step's metric, and the resume makes the step. One from the epoch's last validation gets its metrics back.

**Left.** The step is lost where [the epoch's end is skipped](a-kill-in-an-epochs-evaluation-skips-it.md), after a last validation if a mean over the training steps is monitored, after [a save that precedes its metric](../archive/bugs/a-resume-stepped-on-an-old-metric.md), and at an epoch's end for a subclass of `ReduceLROnPlateau`, which may not count its steps. The case `AnEpochsOwnEndAfterItsLastBatch` is expected to fail.

**Cost.** None.

**Test.** `test_lightning_goes_on_from_every_checkpoint_as_the_unbroken_fit_did`, the cases that begin with `APlateauScheduler`.
