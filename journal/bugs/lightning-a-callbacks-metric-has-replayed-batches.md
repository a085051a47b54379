# A Lightning callback's TorchMetric has the batches that a worker replays

**Open.** A tester of the clients found it, with real processes.

**How it showed.** A module and a callback each summed their training samples in a `SumMetric`, and one of three workers was paused and then replayed to the epoch's end. The module had 166, which is right, and the callback 240.
With no pause both had 240. The weights are not affected.

**Cause.** `RingsumStrategy._metrics` lists only the module's metrics and what is logged. An evaluation's lost pass looks in the callbacks too.

**Fix.** None was tried. List those that `Passes._metrics` finds, and note their state before the callbacks' `on_train_batch_start`.

**Test.** `test_a_training_metric_leaves_out_the_batches_that_a_restart_replays[callback]`, in `tests/pytorch/test_loop_idioms.py`, is expected to fail.
