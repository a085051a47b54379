# A discard of one tensor blocked every hand-over

**Fixed.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** The script discarded some tensor in each step. No part was inherited in 340 steps, and the leaver wrote off the tensors that were never discarded.

**Cause.** An attempt that dropped any of its own residual took no part, since the codec would have dropped that too.

**Fix.** The residual zeroes its own void tensors first, and then adds what it inherits. A discarded tensor is dropped in both, as it must be.

**Test.** `test_heirs_that_discard_a_tensor_in_every_step_inherit_the_others`.
