# Lightning's resume overwrote a sampler's own place

**Fixed.** A comparison of killed runs with unbroken ones, and with stock DDP, found it.

**How it showed.** With a sampler whose cursor the script loads, the resumed epoch had 12 samples of 48.

**Cause.** The cursor was put back to its value at the pass's opening, which was the last epoch's end.

**Fix.** A mark has the sampler's counts and flags as the first launch made it. If a flag, or something that the pass had moved, has been set since, nothing that the sampler holds is put back.

**Cost.** A few numbers in each mark. A script that loads only a part of such state gets DDP's resume, with a warning.

**Test.** `test_lightning_goes_on_from_every_checkpoint_as_the_unbroken_fit_did`, case `ASamplerWithACursor`.
