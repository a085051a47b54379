# Lightning's time limit dropped the rest of an epoch

**Now.** A limit that stock DDP has too, which `tests/integrations/test_stock_limits.py` shows. The repair below went with [the rule for a framework's resume](../the-frameworks-resume-is-its-own.md).

**Partly fixed.** A comparison of killed runs with unbroken ones, and with stock DDP, found it.

**How it showed.** After a stop by `max_time` and a resume, that epoch had 16 samples of 48, as under DDP.

**Cause.** Lightning runs the epoch's end at a stop, and counts the epoch as done.

**Fix.** The checkpoint says that the epoch was cut short, and the resume opens it again.

**Left.** With a stream or a hook for an epoch's start or end, only `resume_in_epoch=True` does so, and the default warns. The end would run twice, and might step a schedule twice. The case `AStopBeforeAnEpochsOwnEnd` is expected to fail.

**Cost.** None.

**Test.** `test_lightning_goes_on_from_every_checkpoint_as_the_unbroken_fit_did`, case `AStopInsideAnEpoch`.
