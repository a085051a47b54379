# A call that is repeated after Ctrl-C counts a gradient from before a copy

**Fixed.**

**Found by.** A black-box check at 02a09384.

**How it showed.** One of three workers was frozen while it computed its first gradient, and was evicted. It woke, called `allreduce`, and got one Ctrl-C in that call. It made the same call again, as the guide says. Its gradient of step 0's weights then counted in step 3, in silence. It did so in three runs of three, and not without the Ctrl-C, or with the freeze in step 1.

**Cause.** For a worker that has missed its first step, or the one after a load, `ReplayGuard` takes a copy by `reload`, and `Rounds._after_gradient` then waits for a step with no gradient. Only a copy that a `Finish` has loaded is remembered as `untold`. So if either wait ends in an exception, nothing says that the caller's gradient is older than its state. By reading, a `StepAborted` there does the same.

**Fix.** From the moment that the copy is chosen until the caller has been given an outcome, no gradient is handed in. A repeated call abstains, as the first would have.

**Cost.** None.

**Test.** `test_a_gradient_from_before_a_copy_does_not_count_in_a_repeated_call`.
