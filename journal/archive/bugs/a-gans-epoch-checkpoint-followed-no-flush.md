# Under Lightning, a GAN's checkpoint at an epoch's end followed no flush

**Fixed** by [the owed sum](../../the-owed-sum.md): a framework now flushes at the save itself. The rest of this page is from before that. A tester's sweep of Lightning's options found it.

**How it showed.** With two optimizers and the default `ModelCheckpoint`, no checkpoint was exact, and each resume wrote its residuals off.

**Cause.** The strategy took a batch for one sum. It asked for a flush only in the batch before the last, so the last batch's second sum was compressed.

**Fix.** Under manual optimization it also asks during the last batch, until that has made as many sums as any batch of this fit. Asking in every sum would also flush the first step after the checkpoint, which a resume does not. If the last batch makes more sums than any before it, its checkpoint is still inexact, and a resume warns.

**Cost.** As before, the first of those flushes writes off, aloud, the residual of the network that its sum does not use. One more flush for each further sum of a batch that a checkpoint follows. Other sums are only counted, which was not timed.

**Test.** `test_a_script_ends_alike_from_each_of_its_checkpoints`, case `lightning_with_two_sums_in_a_batch`.

**Left:** a last batch with more sums than any before it; xfail: case `lightning_with_a_second_sum_in_the_last_batch_alone`.
