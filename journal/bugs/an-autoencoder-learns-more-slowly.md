# An autoencoder learned more slowly

**Fixed** under PyTorch's Adam and AdamW. It remains [with other optimizers](an-unknown-optimizer-keeps-the-holdback.md).

**Found by.** A black-box check of the compressed sum at 02a09384.

**How it showed.** An autoencoder of a photograph's patches ended 8.7% above float32's loss. An image classifier below its best rate lost 10%, one language on each worker 5.9%, and LoRA 2.6%.

**Cause.** The error's energy enters each value's second moment, and shortens the steps of quiet values most. The holdback made up only for the mean of that, and only from step 101.

**Fix.** [The error is taken out of the moment](../the-second-moment.md) after each update.

**Cost.** About 0.5 ns a value in each update.

**Test.** `test_a_plain_recipe_ends_near_float32[autoencoder]`, `tests/pytorch/test_moments.py`, `tests/job/test_job_moments.py` and `tests/replicas/test_replica_moments.py`
