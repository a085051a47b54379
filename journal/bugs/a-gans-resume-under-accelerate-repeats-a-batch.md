# A GAN's resume under Accelerate repeated a batch

**Fixed.**

**Found by.** A black-box check of the frameworks at 02a09384.

**How it showed.** After one kill, the last batch was trained twice by both optimizers.

**Cause.** The generator's pass leaves a gradient in the critic. That was taken for a step that had yet to be applied.

**Fix.** A save is in mid-step only if no optimizer has been called since the last sum of any model. Otherwise the leftover is saved as thrown away. A save between a GAN's two turns still has no right place.

**Cost.** None.

**Test.** `test_a_killed_script_ends_as_an_unbroken_one`, case `accelerates_gan`
