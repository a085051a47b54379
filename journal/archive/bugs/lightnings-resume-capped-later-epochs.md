# Lightning's resume cut later epochs to its own epoch's length

**Fixed.** A comparison of killed runs with unbroken ones, and with stock DDP, found it.

**How it showed.** With a batch sampler whose length differs by epoch, the last epoch had 40 samples of 48.

**Cause.** ringsum told the resumed epoch before Lightning took the length that it keeps.

**Fix.** The sampler is told after that.

**Cost.** None.

**Test.** `test_lightning_goes_on_from_every_checkpoint_as_the_unbroken_fit_did`, case `EpochsOfUnequalLength`.
