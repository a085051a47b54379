# The wrapper missed a later optimizer, and a second scaler

**Found by.** A reading of the wrapper.

**How it showed.** The steps of an optimizer that was made after wrapping passed for discarded, and were written off. A second `track(scaler)` replaced the first, whose residuals then had the wrong scale.

**Cause.** Only what `DataParallel()` was given was watched.

**Fix.** Such an optimizer's update counts as applying its parameters. A first fix adopted it whole, and an attempt to break that found three new bugs: it was kept for ever, a local pass was summed, and a local fine-tune was refused. With compression, a replaced scaler that is used again raises.

**Test.** `test_an_optimizer_that_is_made_after_wrapping_ends_steps_too`, `test_a_second_scaler_may_replace_the_first_but_not_join_it`.

**Cost.** A script with two scalers must use one.
