# Trainer restarted a stream's second pass

**Fixed.** A trial of the upgrade from 0.1.0 found it.

**How it showed.** A resume from the second pass read it again from its first batch.

**Cause.** Trainer takes a stream without a length for one long epoch.

**Fix.** The pass and the place come from the checkpoint. For 0.2.0's and DDP's they follow from the fraction in `state.epoch`.

**Cost.** None.

**Test.** `test_a_checkpoint_of_an_earlier_release_ends_its_epoch_in_that_order`, case `0.1.0-transformers-stream`.
