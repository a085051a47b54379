# Accelerate's resume restarts a second loader that is zipped with the first

**Now.** Ended by [the rule for a framework's resume](../../the-frameworks-resume-is-its-own.md): the first save is refused.

**Open.** A comparison of killed runs with unbroken ones, and with stock DDP, found it.

**How it shows.** The resumed epoch has 82 distinct samples of 96, as under DDP.

**Cause.** Only a loader whose `epochs()` is called keeps a place.

**Attempt.** The resume now warns, and names the loop over both loaders' `epochs()`. That loop lost the second loader's next order after a save at an epoch's last step, which is mended. Following every loader was not built: a script that skips or cycles its second loader by itself would then lose samples.

**Test.** `test_accelerate_goes_on_from_every_checkpoint_as_the_unbroken_run_did`, case `a_zipped_loader`, expected to fail.
