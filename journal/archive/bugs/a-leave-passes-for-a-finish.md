# `leave()` and an exit with an error pass for a finish

**Fixed.** A tester of the core found it by reading, and showed it with workers and store as separate processes. It passes without its trigger.

**How it shows.** On SIGTERM all workers save step 21, call `leave()`, and exit 1 or raise. The next launch finds no checkpoint, is not refused, and saves step 5 over it (P8). With `close()` it is refused.

**Cause.** `leave` closes the run as finished, and only the binding's `close` installs [the handler of the exit code](an-exit-with-an-error-passes-for-a-finish.md). The close at exit does not come if the ring has been freed, or the script has raised.

**Fix.** `Ring.leave` ends with the binding's `close`, which installs the handler and tells the store nothing more, since the worker has ended.

**Test.** `test_a_run_that_leaves_and_exits_with_an_error_has_not_finished[leave]`. `test_a_run_that_leaves_and_exits_cleanly_has_finished` guards the other side.

**Attacked** by a tester of the ring's last fixes, with three workers and the store as separate processes. A `leave()` after four bad arguments delivered the residual. One after Ctrl-C in the first returned `False` at once. Both are as at d4c1f8f.
A worker that left early and exited 1 did not get the finished job's next launch refused. By reading, Ctrl-C just before the binding's `leave` now closes too, as docs/interface.md says of any interrupt.
