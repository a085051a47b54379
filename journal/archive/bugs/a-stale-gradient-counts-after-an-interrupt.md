# A gradient from before a copy counted, after its call was interrupted

**Fixed.**

**How it showed.** Once in a million simulated schedules, at seed 4415211880. An evicted worker was in a call with its gradient for round 2, and
loaded a copy of round 3 there. Its caller was interrupted before the call had returned, and called again with that gradient. It counted in round 3.

**Cause.** Only the interrupted call knew that it owed its caller a `StaleGradient`. The Python bindings guessed it from a change of round, so this very
case did not reach a script. But they missed a copy of the same round, which is what a worker fetches when it has just missed a rollback.

**Fix.** The worker remembers, and the guess is gone. Until a call has raised `StaleGradient`, or the caller has turned to `catch_up()` or `leave()`,
it takes no gradient and neither gives nor loads a checkpoint.

**Test.** The scripts `a_gradient_from_before_a_copy_does_not_count_when_its_call_is_made_again` and `a_gradient_does_not_outlive_a_copy_of_its_own_round`.
The simulator now keeps any gradient from before a copy out of the copy's round too. `scripts/plant-bugs` has the old guess. With real workers,
`test_a_gradient_is_stale_if_the_interrupted_call_replaced_the_model` now rests on the worker alone.

**Cost.** None.

**Attack.** It held in 28 jobs of real processes under `allreduce` and `begin`, and 6 under PyTorch, with a signal just after a frozen worker's copy. No
gradient of an old model counted. A batch counted twice only where `counted` was `None`, and the script sent it again. Replicas were not tried.
