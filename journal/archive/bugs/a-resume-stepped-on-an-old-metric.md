# Lightning's resume stepped a plateau scheduler on the last epoch's metric

**Fixed.** An independent attempt to break [the fix that caused it](../../bugs/a-resumed-epoch-skipped-a-plateau-scheduler.md) found it.

**How it showed.** A script saved in its own `on_train_epoch_end`, before the monitored metric was logged or its mean worked out. A resume cut the rate, though the metric was improving.

**Cause.** The checkpoint took whatever Lightning held under that name, which was still the last epoch's value.

**Fix.** It does not record the very tensor that the last step has used. That step is then lost, as under DDP. Having Lightning work out its means was weighed, but that is a collective, and does not help a metric that the script logs later.

**Cost.** None in a step.

**Test.** `test_lightning_goes_on_from_every_checkpoint_as_the_unbroken_fit_did`, case `ASaveBeforeAPlateauSchedulersMetric`.
