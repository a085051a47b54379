# Lightning read ahead of a stream's own place

**Fixed.** A comparison of killed runs with unbroken ones, and with stock DDP, found it.

**How it showed.** A script saved its stream's place. Each resume missed a step's batches: 232 samples for 240.

**Cause.** The stream was [read ahead](a-streams-checkpoints-followed-no-flush.md), to flush before its end.

**Fix.** Nothing is read ahead if the module, the data module or a callback has an `on_save_checkpoint` or `state_dict` of the script's. Those are how a place gets into a checkpoint. The flush then goes by the last epoch's length.

**Cost.** [Some epochs' checkpoints follow no flush](a-stream-that-is-not-read-ahead-ends-unflushed.md), as all did in 0.2.0.

**Test.** `test_lightning_goes_on_from_every_checkpoint_as_the_unbroken_fit_did`, case `AStreamWithItsOwnPlace`.
