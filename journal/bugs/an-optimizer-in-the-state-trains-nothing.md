# An optimizer in `state=` trained nothing

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** Every batch used the head, and `update` stepped it, but it never moved.

**Cause.** Only the model's gradients are summed. The rest were cleared in silence.

**Fix.** The first backward pass that reaches such a parameter is refused. So is an optimizer that no turn of a GAN gives a gradient. A task may still
train such a parameter itself.

**Cost.** One look at each such parameter for each batch.

**Test.** `test_a_loss_that_uses_what_only_an_optimizer_in_the_state_has_is_refused`.
