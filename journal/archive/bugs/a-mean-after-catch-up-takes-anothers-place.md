# A collective after `catch_up()` takes the place of the one after the step

**Fixed in part.** A tester of the core found it by reading, and showed it with workers and store as separate processes. It passes without its trigger.

**How it shows.** A NumPy loop takes the mean of its loss after `allreduce`, applies the steps of `catch_up()`, and takes the mean of a held-out loss. A worker that was paused for 4 s is given the training loss for the held-out one.
With `straggler_wait=0.2`, a late worker's held-out loss enters the training loss of all. All exit 0 (P6, P52, P56).

**Cause.** After a step from `catch_up()` that script leaves out the first call, and calls are matched only by their place and kind. No document said that it must make that call, for which it has no value.

**Tried.** A worker whose step came from `catch_up()` raised if no other had called from its lines. That refused a right script, since the call in the loop over `catch_up()` is from other lines
than the one after `allreduce`.

**Fix, in part.** It raises only if the answer has a site that it has itself called from in the same turn as this one, so that they are two calls. The paused worker of the tester's script then raises.
Scripts that make both calls after every step, or both after `catch_up()`, pass with a pause and with late workers. docs/collectives.md has the rule.

**Cost.** Such a script now loses a worker whenever one misses a step, as it always did if its two calls differed in kind or shape. By reasoning, so might a right script's restart if an edit has moved one call to the other's line.

**Still open.** A process that has yet to make both calls in one turn cannot tell. And the late worker's value may be in the others' answer before it raises. By reasoning, to keep it out takes a vote on sites,
which would refuse one call that is made from two branches.

**Test.** `test_a_call_that_is_left_out_after_a_missed_step_is_an_error`, `test_the_call_after_a_missed_step_may_be_from_another_line` and, expected to fail,
`test_a_mean_after_catch_up_is_not_given_that_of_the_step_which_it_missed`.

**Attacked** by a tester of the ring's last fixes, with three workers and the store as separate processes. It [refused a right script](a-call-from-two-branches-is-refused-after-a-missed-step.md), which is mended in part.
Four PyTorch loops passed with a pause and late workers: with and without `model.steps()`, with means above, in and below the step, and with sums from two branches.
