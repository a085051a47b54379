# A first worker that had missed the first model waited out `join_timeout`

**Fixed.**

**How it showed.** Once, in an earlier check under faults. A worker was frozen and evicted inside `join`. It woke, and waited for the state, while the others
waited for it in the `Loader`'s first gather. It raised `JoinError` in the end, and they went on. To stop a worker in its first `save_state` forces it.

**Cause.** A collective goes on without a worker that waits for a copy, since members give copies only in a step. One that waits for the first model
was excepted, as that needs no step. But it does need one once those that hold the model have left `join`.

**Fix.** The exception ends when a member answers that its caller is away.

**Test.** `test_a_collective_does_not_wait_for_a_founder_that_has_missed_the_first_model`. By hand, a script with a `Loader` ended with the same
weights on all three workers.

**Cost.** The set-up's collectives go on without that worker, as they did while it was frozen. It is given their answers later.

**Attack.** Only read, and its test repeated on busy cores. Nothing was found.
