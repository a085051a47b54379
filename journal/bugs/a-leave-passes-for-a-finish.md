# `leave()` and an exit with an error pass for a finish

**Open.** A tester of the core found it by reading, and showed it with workers and store as separate processes. It passes without its trigger.

**How it shows.** On SIGTERM all workers save step 21, call `leave()`, and exit 1 or raise. The next launch finds no checkpoint, is not refused, and saves step 5 over it (P8). With `close()` it is refused.

**Cause.** `leave` closes the run as finished, and only the binding's `close` installs [the handler of the exit code](an-exit-with-an-error-passes-for-a-finish.md). The close at exit does not come if the ring has been freed, or the script has raised.

**A fix to try.** Call `watch_exit_code` in the binding's `leave` too.

**Test.** `test_a_run_that_leaves_and_exits_with_an_error_has_not_finished[leave]`, expected to fail.
