# A loader of lhotse's crashed after the upgrade

**Fixed.** A trial of the upgrade from 0.1.0 found it.

**How it showed.** Accelerate's first batch, and Trainer's resume, raised `TypeError`.

**Cause.** Accelerate's sharding and skipping need a batch sampler.

**Fix.** Such a loader keeps its sampler, which does the skipping. One whose sampler is not split over the workers is refused by `prepare()`.

**Cost.** None.

**Test.** `test_a_checkpoint_of_an_earlier_release_ends_its_epoch_in_that_order`, case `0.1.0-transformers-lhotse`.
