# A block-sparse tensor could not be saved

**Fixed. A fix caused it, and it was never released.**

**Found by.** A reading of the fixes to saves.

**How it showed.** A `sparse_bsr` tensor in the state raised that it has no strides.

**Cause.** The [fix for strides](a-load-changes-a-tensors-strides.md) asked every tensor for them.

**Fix.** Only a strided tensor is asked. It comes back dense, as in 0.3.0.

**Cost.** None.

**Test.** `test_a_block_sparse_tensor_comes_back_with_its_values`
