# An interrupted `join` deleted the residual's files of the next

**Fixed.** The check of the promises met a write-off once, in `sum` 80305745, and its tester guessed this cause.

**How it showed.** A worker joined a running job, and its `join` was interrupted and repeated. It was later killed with a good disk, and its residual was written off, aloud.

**Cause.** The first `join` made the files, sealed nothing in them, and unlocked them as it ended. The second used them in place. The first removed them only when its `Residual` was dropped,
and an exception's traceback, or a compute thread that has yet to wake, can put that off. The worker then kept its residual in files that had no name.

**Fix.** Files in which nothing was sealed are removed before they are unlocked. The drop then finds that the name is another file's, and leaves it.

**Test.** `test_an_interrupted_join_that_is_freed_late_leaves_the_next_ones_residual` forces the order by keeping the exception. Without the fix it has the same write-off.
The seed passed once with the fix. Its logs fit this cause, but do not show the order, and 750 restarts that did not force it had not repeated it. So it is not proven that this was that run's cause.

**Cost.** None.

**Attacked** by reading, and its test was run again. Nothing was found. No `join` of a separate process was interrupted.
