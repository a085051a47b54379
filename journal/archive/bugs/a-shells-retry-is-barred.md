# A shell's retry was barred from the live job

**Fixed.** A fix caused it.

**Found by.** An independent attempt to break the fixes to jobs in a row.

**How it showed.** A worker of `join` ended by `sys.exit(3)` with its ring open, and the shell's next try waited out `join_timeout`.

**Cause.** The close at a process's exit cannot know its code, and said that the command had finished for good.

**Fix.** Such a close holds the next command back only until the ring begins another step.

**Test.** `test_a_command_that_exits_with_its_ring_open_may_be_tried_again_by_another`.
