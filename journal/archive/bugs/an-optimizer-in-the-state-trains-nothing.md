# An optimizer in `state=` trained nothing

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** Every batch used the head, and `update` stepped it, but it never moved.

**Cause.** Only the model's gradients are summed. The rest were cleared in silence.

**Fix.** The job ends when `update` steps that optimizer with no gradient for a parameter that a loss has reached. Refusing in the backward pass came
first, and stopped a sound script whose `update` trains a multiplier itself. An optimizer that no turn of a GAN gives a gradient is refused at once.

**Cost.** One look at each such parameter for each batch.

**Test.** `test_a_loss_that_uses_what_only_an_optimizer_in_the_state_has_is_refused`.
