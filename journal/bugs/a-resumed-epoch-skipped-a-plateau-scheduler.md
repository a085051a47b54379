# Lightning's resumed epoch did not step a plateau scheduler

**Partly fixed.** A reading of Lightning's loop found it.

**How it showed.** After a resume inside an epoch, the rate fell an epoch later than in an unbroken run.

**Cause.** Lightning counts the whole resumed epoch as a restart, in which it may lack the metric.

**Fix.** The restart ends with the epoch's batches, if the metric is there.

**Left.** A checkpoint from an epoch's end comes before that scheduler's step, which is then lost, as under DDP. The case `APlateauSchedulerAtAnEpochsEnd` is expected to fail.

**Cost.** None.

**Test.** `test_lightning_goes_on_from_every_checkpoint_as_the_unbroken_fit_did`, case `APlateauScheduler`.
