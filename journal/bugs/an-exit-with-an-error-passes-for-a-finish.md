# `sys.exit(3)` passes for a finish, so the next run may start from step 0

**How it showed.** **Open.** A script takes a checkpoint, and gives up by `sys.exit(3)` with its ring still open. The
next run is let start from step 0, and a script with no code to resume then overwrites the checkpoint.

**Cause.** The ring is closed by an exit handler, which Python tells of an uncaught exception, but not of the exit code.

**Fix.** None yet. To count no close at exit as a finish would refuse the rerun of every script that just ends. The code
is known only to a handler of the C library's `on_exit`, which runs once the ring has gone. A `with` block, or `close()`
in a `finally:`, sees the exit and is not affected.

**Test.** `test_a_run_that_ends_by_sys_exit_with_an_error_has_not_finished`, expected to fail.

**Cost.** None.
