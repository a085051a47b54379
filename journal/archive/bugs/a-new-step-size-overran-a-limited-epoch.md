# A new size of a step overran Lightning's limited epoch

**Fixed.** An attempt to break the frameworks' fixes found it.

**How it showed.** With `limit_train_batches=6` and half the batch size, the resumed epoch had 10 steps, and `OneCycleLR` raised at the run's end.

**Cause.** The count of batches was [scaled](../../bugs/a-frameworks-resume-at-another-size.md), though that epoch's length is in batches.

**Fix.** Such an epoch keeps its count.

**Cost.** Its rest may repeat samples at another size, with a warning.

**Test.** `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `lightning_keeps_the_steps_of_a_limited_epoch_with_another_batch_size`.
