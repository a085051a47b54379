# A short step loses a real batch if its first pass takes several batches and its next takes one

**Fixed**, unless the short step is a run's first. Ctrl-C late in such a step can also count its samples twice, as in 0.2.0. A fix caused it.

**Found by.** An independent attempt to break the latest fixes.

**Cause.** `keeps_lead` takes that loop for one that reads ahead, whatever the last full step showed.

**Fix.** What the last full step showed comes first.

**Test.** `test_a_short_step_counts_its_real_batch_if_passes_take_unequal_numbers`.
