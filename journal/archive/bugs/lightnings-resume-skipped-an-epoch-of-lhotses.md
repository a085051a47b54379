# Lightning's resume skipped an epoch of lhotse's sampler

**Fixed.** A comparison of killed runs with unbroken ones, and with stock DDP, found it.

**How it showed.** The script loaded the sampler's state from an epoch's last validation, and the next epoch was empty: 24 steps for 36.

**Cause.** Under DDP, a pass that Lightning begins and throws away uses up that state. ringsum withheld that pass.

**Fix.** A resume that has an epoch's end still to run makes that pass.

**Cost.** That of DDP's resume.

**Test.** `test_lightning_goes_on_from_every_checkpoint_as_the_unbroken_fit_did`, case `ASamplerThatIsLoadedAtItsEnd`.
