# Fabric confirmed saves that its restart refused

**Fixed.**

**Found by.** A black-box check of the frameworks at 02a09384.

**How it showed.** The restart died in `model.steps()` if the script had saved `state_dict()`s, had two models, or had loaded by hand.

**Cause.** Our part was added only beside optimizer objects, and was loaded for all models or for none.

**Fix.** It is added beside an optimizer's state too, and loaded for each model that has one. After a load by hand it is kept until that model's optimizer is loaded. A save in mid-step keeps its step.

**Cost.** Saving an optimizer's `state_dict()` now costs a flush, like saving the optimizer.

**Test.** `test_a_killed_script_ends_as_an_unbroken_one`, case `fabrics_gan`
