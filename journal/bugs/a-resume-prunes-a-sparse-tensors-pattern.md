# A resume pruned a sparse tensor's pattern

**Fixed.**

**Found by.** A black-box check of saves and loads at 02a09384.

**How it showed.** A sparse momentum that was still zero came back with no places, so nothing trained again.

**Cause.** A sparse tensor is saved dense, which does not show a stored zero.

**Fix.** If it stores any zero, a mask of its places is saved beside it.

**Cost.** A byte for each place, in that case only.

**Test.** `test_a_sparse_tensor_comes_back_with_its_stored_zeros`
