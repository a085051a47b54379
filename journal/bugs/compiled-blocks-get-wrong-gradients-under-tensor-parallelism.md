# Compiled blocks get wrong gradients under tensor parallelism

**Open.**

**Found by.** The tests of [meshes](../meshes.md).

**How it shows.** With `torch.compile` on each block, the tests' transformer trains on wrong gradients under `dp=2 tp=2`, in silence. Under `tp=2` alone its backward pass raises an `AttributeError` inside PyTorch 2.16.

**Cause.** It was not traced. The gradients were wrong without ringsum too.

**Fix.** None was tried.

**Test.** `test_compiled_blocks_get_the_right_gradients_or_are_refused` is expected to fail.
