# A load that changed strides never rejoined

**Fixed. A fix caused it, and it was never released.**

**Found by.** A test of the fixes to saves, on real processes.

**How it showed.** A `ByValue` object held a transposed array, and its load took a `.copy()`. A restarted worker differed at every save, and left with code 70.

**Cause.** The [fix for strides](a-load-changes-a-tensors-strides.md) put them into the header that the workers compare.

**Fix.** Strides are recorded only where ringsum or PyTorch places the tensor.

**Cost.** An object with its own load gets row-major tensors, as in 0.3.0.

**Test.** `test_an_object_whose_load_changes_strides_has_the_jobs_header`
