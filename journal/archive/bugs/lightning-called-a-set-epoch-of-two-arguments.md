# Under Lightning, ringsum called a `set_epoch` of two arguments with one

**Fixed.** An attempt to break the frameworks' fixes found it.

**How it showed.** A `TypeError` at the start.

**Cause.** Any method of that name was called.

**Fix.** Only one that takes a single number is.

**Cost.** None.

**Test.** `test_lightning_goes_on_from_every_checkpoint_as_the_unbroken_fit_did`, case `ASetEpochOfTwoArguments`.
