# A collective after `catch_up()` takes the place of the one after the step

**Open.** A tester of the core found it by reading, and showed it with workers and store as separate processes. It passes without its trigger.

**How it shows.** A NumPy loop takes the mean of its loss after `allreduce`, applies the steps of `catch_up()`, and takes the mean of a held-out loss. A worker that was paused for 4 s is given the training loss for the held-out one.
With `straggler_wait=0.2`, a late worker's held-out loss enters the training loss of all. All exit 0 (P6, P52, P56).

**Cause.** After a step from `catch_up()` that script leaves out the first call, and calls are matched only by their place and kind. No document says that it must make that call, for which it has no value.

**A fix to try.** Each call carries its site, so a worker whose step came from `catch_up()` could raise if no other called from its lines. To keep its value from the others takes a vote on sites, which would refuse one call that is made from two branches.

**Test.** `test_a_mean_after_catch_up_is_not_given_that_of_the_step_which_it_missed`, expected to fail.
