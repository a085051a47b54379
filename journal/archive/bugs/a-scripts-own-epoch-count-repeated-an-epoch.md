# A script's own epoch count repeated an epoch

**Fixed.** A trial of the upgrade from 0.1.0 found it.

**How it showed.** Under `range(loader.epoch, n)`, a resume repeated 32 samples.

**Cause.** A loaded place was used only inside `epochs()`.

**Fix.** A script that reads `epoch` before training goes on at that place, and later checkpoints have one.

**Cost.** None.

**Test.** `test_a_checkpoint_of_an_earlier_release_ends_its_epoch_in_that_order`, case `0.1.0-accelerate-plain`.
