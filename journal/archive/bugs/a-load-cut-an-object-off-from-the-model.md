# A load cut an object off from the model's parameters

**Found by.** A comparison of a paused job with an unbroken one.

**How it showed.** A Lookahead's state listed the model's parameters. After a resume it pulled on copies, and the weights ended 0.25 off.

**Cause.** Only the model was given their memory.

**Fix.** [Each object gets its first tensors back](../../loading-a-scripts-objects.md), if they have the saved values.

**Cost.** The load compares them once.

**Test.** `test_an_object_whose_state_has_the_models_parameters_keeps_the_very_same`.
