# A stateful loader cut Accelerate's next epoch

**Fixed.** A count of each epoch's samples after a kill found it.

**How it showed.** With `use_stateful_dataloader`, the epoch after the resumed one lacked 9 of 12 batches.

**Cause.** The resumed epoch ran on another loader, so the state that had been loaded waited for the next pass.

**Fix.** `epochs()` drops that state, and takes its own place.

**Cost.** Such a loader is read up to its place.

**Test.** `test_accelerates_stateful_loader_leaves_out_the_batches_of_one_epoch_alone`, which needs torchdata.
