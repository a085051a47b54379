# A persistent buffer that is a lazy `conj()` view ends the job

**Open**, and loud. Found by the attack on [the comparison of late buffers](a-buffer-that-is-made-after-wrapping.md).

**How it showed.** With no fault, every worker raises "torch.Tensor.view is not supported for conjugate view tensors". So it does if the buffer is there before wrapping.

**Cause.** `bytes_of` gives a tensor's own memory, to read and to write, and such a view's values are not its bytes.

**Tried.** With `resolve_conj()` in `checksum`, a late buffer trained, and raised `Diverged` where it differed. But `pack` still raised, so by reasoning that job could give no restart a copy.
That trades an error at the first step for one after the first fault, so it was undone. A whole fix must also cover `Unpacking` and the shared buffers, which write through `bytes_of`.

**Test.** `test_a_buffer_may_be_a_conjugates_view`, which is expected to fail.
