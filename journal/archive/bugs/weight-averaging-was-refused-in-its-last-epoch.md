# Weight averaging was refused in its last epoch

**Fixed.** A comparison with stock DDP found it.

**How it showed.** With BatchNorm, `fit()` raised `Unsupported` after all its training.

**Cause.** That epoch applies the last gradient again, and the check forgot a sum at each update.

**Fix.** A gradient that has not changed since its last update passes. So does any while Lightning skips backward passes, since it clips in place.

**Cost.** The check of 1,000 parameters takes 0.77 ms an update, for 0.16, in CPU time over 300 calls.

**Test.** `test_lightning_averages_the_weights_of_a_model_with_batch_norm_as_under_ddp`.
