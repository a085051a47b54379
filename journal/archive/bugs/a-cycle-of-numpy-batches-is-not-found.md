# A cycle over tuples of NumPy batches is no longer refused after a resume

**Open.** A tester of the search for a cycle found it, with two processes. The search's start from the batch caused it.

**How it showed.** `cycle(enumerate(loader))`, with NumPy batches and a resume inside an epoch, repeated 8 of 24 samples with no error. Before that change both workers raised, as they still do with tensors.

**Cause.** By reading: the collector stops tracking a tuple of arrays and numbers, so `gc.get_referrers(batch)` does not find it.

**Fix.** None.

**Test.** `test_a_cycle_over_numbered_numpy_batches_is_refused_after_a_resume`, which is expected to fail.
