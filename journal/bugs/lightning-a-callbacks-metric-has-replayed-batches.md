# A Lightning callback's TorchMetric has the batches that a worker replays

**Fixed.** A tester of the clients found it, with real processes.

**How it showed.** A module and a callback each summed their training samples in a `SumMetric`, and one of three workers was paused and then replayed to the epoch's end. The module had 166, which is right, and the callback 240.
With no pause both had 240. The weights are not affected.

**Cause.** `RingsumStrategy._metrics` lists only the module's metrics and what is logged. An evaluation's lost pass looks in the callbacks too.

**Fix.** The state of a callback's metrics is noted before a spare batch too, and put back after it. Unlike the module's, they are not emptied by a copy from a later epoch, since one may hold a best score.

**Cost.** By reasoning: such a metric of something that is the same on all workers, such as the gradient's norm, now lacks the steps that a worker replays, as the module's do.
An update in `on_train_batch_start` comes before the note, and is not taken back.

**Test.** `test_a_training_metric_leaves_out_the_batches_that_a_restart_replays[callback]`.
