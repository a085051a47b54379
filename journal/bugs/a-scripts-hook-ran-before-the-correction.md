# A script's hook ran before the correction

**Fixed.** [The correction of Adam's second moment](../the-second-moment.md) caused it, and no release had it.

**Found by.** An independent check of that change.

**How it showed.** With a hook that cleared the gradients after each update, an image classifier ended 18% above float32. One that reset the optimizer's state gave `ZeroDivisionError`.

**Cause.** The correction was a global hook, which PyTorch runs after an optimizer's own.

**Fix.** It is the first of the optimizer's own hooks.

**Cost.** It uses one more private name of PyTorch's.

**Test.** `test_a_hook_of_the_scripts_may_clear_the_gradients_after_the_update` and `test_a_hook_of_the_scripts_may_reset_the_optimizer_after_the_update`
