# `sys.exit(3)` passed for a finish, so the next run could start from step 0

**Fixed.**

**How it showed.** A script took a checkpoint, and gave up by `sys.exit(3)` with its ring still open. The
next run was let start from step 0, and a script with no code to resume then overwrote the checkpoint.

**Cause.** The ring is closed by an exit handler, which Python tells of an uncaught exception, but not of the exit code.

**Fix.** The C library's `on_exit` is told the code. If it is not 0, a handler opens the store once more, and marks the note of the
last run that this process closed. Such a run has not finished, whoever else closed. That also covers `close()` and then
`sys.exit(1)`. The mark is dropped if the run goes on, and never put on a later run's note. A forked child leaves none.

**Test.** `test_a_run_that_ends_by_sys_exit_with_an_error_has_not_finished` and `test_a_run_has_finished_only_if_its_own_process_exits_0`.

**Cost.** The run's note has a new field. An exit with an error waits up to 2 s for a store that is down. A script that closes its
ring and then fails in something else must resume, or be given `RINGSUM_START_OVER=1`, if it took a checkpoint. A process that is killed
between its close and its exit has finished, as before, and so has any on a C library other than glibc.

**Attack.** The next run from step 0 is refused after `sys.exit` inside `with ring` or in a signal's handler, an exception after `close()`, and `os._exit(1)`
with the ring open. A child's exit code changes nothing. After `close()`, `os._exit(1)` and Ctrl-C run no handler, and count as a kill does.
