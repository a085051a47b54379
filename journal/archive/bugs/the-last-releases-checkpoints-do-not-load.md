# No PyTorch checkpoint of the last release could be resumed

**Fixed.** Found by a tester of the operator's tools.

**How it showed.** Saved by 84b0d38 and loaded after the upgrade, every `ringsum_state` raised that "the codec's saved state has 715 bytes, not 740".

**Cause.** This round's fixes added small exact tensors to each step. The codec's state has an entry for each tensor, by position, and must have its exact length.

**Fix.** A state that is short by a few such entries is given them. They sort before every parameter, and an exact tensor's entry affects no sum.

**Test.** `test_a_state_of_the_last_release_loads`.

**Cost.** None.

**Attacked** with a build of 84b0d38. Its checkpoints resumed under replicas, whole and sharded, under `ddp_hook`, and with buffers. A resume that trained one more bias than its checkpoint still failed.
