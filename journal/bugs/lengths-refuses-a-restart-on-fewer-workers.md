# `lengths=` refused a restart on fewer workers

**Partly fixed.**

**Found by.** A black-box check of the frameworks at 02a09384.

**How it showed.** A restart inside an epoch, on two of three workers, raised `Unsupported`.

**Cause.** Batches by length depend on the size, and nothing dealt the rest anew.

**Fix.** The mark lists each change of size in its epoch. The pass deals the samples that are left over its remaining batches, by length. Lightning's `limit_train_batches` as a count is still refused at another size.

**Cost.** In the rest of that epoch, a very long sample gets no step of its own size. The mark gains a field.

**Test.** `test_an_epoch_by_lengths_has_each_sample_once_through_two_changes_of_size`
