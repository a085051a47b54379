# Counting steps in Lightning's sanity check lost the place

**Fixed.** A comparison of killed runs with unbroken ones, and with stock DDP, found it.

**How it showed.** A loss read `estimated_stepping_batches`. The resumed epoch had 24 distinct samples of 48.

**Cause.** That makes the training loader while `trainer.training` is false, so it was taken for a validation's.

**Fix.** A loader is the training's if the fit loop's `setup_data` makes it.

**Cost.** None.

**Test.** `test_lightning_goes_on_from_every_checkpoint_as_the_unbroken_fit_did`, case `ASanityCheckThatCountsSteps`.
