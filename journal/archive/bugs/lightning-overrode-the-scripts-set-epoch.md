# Lightning overrode the script's `set_epoch`

**Now.** Ended by [the rule for a framework's resume](../../the-frameworks-resume-is-its-own.md): ringsum calls `set_epoch` only with `tell_epoch=True`.

**Partly fixed.** A review of the frameworks' fixes, with runs of real jobs, found it.

**How it showed.** A script gave its stream `current_epoch // 2`, and trained on other data than under DDP.

**Cause.** The fix that [tells a stream its epoch](lightning-no-longer-told-a-stream-its-epoch.md) judged by the stream's attribute, and so could not tell the script's number from its own.

**Fix.** ringsum sees each call of `set_epoch`, and tells no more once another has. A checkpoint remembers that. A reloaded loader is never told.

**Left.** A single call before the fit is not seen, if its number is 0 or the stream does not show it. The case `AnOrderThatIsFixedBeforeTheFit` of `test_lightning_goes_on_from_every_checkpoint_as_the_unbroken_fit_did` is expected to fail.

**Cost.** The class's `set_epoch` is wrapped. A script that reloads must call it, as in 0.2.0.

**Test.** `test_lightning_keeps_a_number_that_a_stream_is_given_as_the_epoch_before_ends`.
