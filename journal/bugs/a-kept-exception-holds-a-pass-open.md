# An exception that a script keeps holds a failed pass open

**Open.** It raises, and gives no wrong sum.

**Found by.** A test of the native gradient hook.

**How it showed.** A reentrant checkpoint's node raises after its own inner pass has ended. The script keeps the exception, and goes on without calling the wrapper. Its next pass raises "got two gradients".

**Cause.** A pass whose first gradient comes inside such a node waits in a hook on that node, which the traceback keeps alive.

**Tried, on paper.** Autograd tells a nested pass neither its outer pass nor that this has failed. So the next gradient cannot be told from one of a second pass inside the same node, as reversible layers make.
A call of the wrapper, or of `model.call`, ends the old pass.
Whether the node's Python frame is still on a stack would tell. But the native hook would have to ask Python at each gradient of every model whose last trained layer is checkpointed.

**Test.** `test_a_pass_follows_one_whose_exception_is_kept` is expected to fail.
