# Lightning's resume did not repeat the script's `set_epoch`

**Now.** Stock Lightning does this too. By [the rule for a framework's resume](../the-frameworks-resume-is-its-own.md), such a resume is refused.

**Partly fixed.** A comparison of killed runs with unbroken ones, and with stock DDP, found it.

**How it showed.** A sampler made its batches in `set_epoch`, which the script called in `on_train_epoch_start`. The resumed epoch had 35 distinct samples of 48, with a warning.

**Cause.** Lightning skips that hook inside an epoch, and ringsum wrote only the attribute.

**Fix.** The mark has the call's number, and the resume repeats the call. A script that saves state of its own needs `resume_in_epoch=True` for that, since [the call may wipe what it has loaded](../archive/bugs/lightnings-set-epoch-wiped-a-loaded-place.md).

**Cost.** None.

**Test.** `test_lightning_goes_on_from_every_checkpoint_as_the_unbroken_fit_did`, case `BatchesThatSetEpochLists`.
