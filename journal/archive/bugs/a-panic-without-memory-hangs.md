# A member that ran out of memory never exited

**How it showed.** At its `RLIMIT_DATA`, a member panicked when the ring changed. With `RUST_BACKTRACE=1` it then neither stepped nor exited.

**Cause.** Rust's hook takes a lock to print a backtrace, and then allocates. The report of that failed allocation waits for the same lock.

**Fix.** Our hook first tries to reserve memory. If that fails it prints one line, and the panic goes on to end the worker.

**Test.** `test_a_member_that_runs_out_of_memory_in_a_new_ring_exits`.
