# A replica hung once a process had exited while it gave a copy

**How it showed.** The job stood for `step_timeout`, and that replica never ended (`replica_goodbye_hangs`).

**Cause.** The state's reader took the one goodbye message and only logged it, so the next call waited for ever.

**Fix.** A goodbye stays in its inbox.

**Test.** `a_process_that_exits_while_it_gives_a_copy_ends_its_replica` in `tests/pytorch/test_replica_habits.py`.

**Cost.** None.

**Attack.** The fix was read and its test rerun, and no flaw was found. No other variant was run.
