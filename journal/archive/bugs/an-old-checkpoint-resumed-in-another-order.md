# An old checkpoint resumed in another order

**Fixed.** A trial of the upgrade from 0.1.0 found it.

**How it showed.** With `generator=` or a `SubsetRandomSampler`, the rest of the epoch repeated 16 of 32 samples.

**Cause.** 0.1.0 seeded each pass itself. That seed was dropped, or the loader drew from the generator first.

**Fix.** The generators get that seed at the sampler's first draw, under all three frameworks.

**Cost.** None.

**Test.** `test_a_checkpoint_of_an_earlier_release_ends_its_epoch_in_that_order`, case `0.1.0-accelerate-generator`.
