# `leave_out=` was ignored for a sampler's tensors

**Fixed.**

**Found by.** A black-box check of `Job` at 02a09384.

**How it showed.** Items that were left out were trained on, if the sampler listed each index as a tensor.

**Cause.** Tensors hash by identity.

**Fix.** Indices are made plain numbers first, on both sides.

**Cost.** None.

**Test.** `test_items_are_left_out_though_a_sampler_lists_them_as_tensors`
