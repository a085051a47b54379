# A Lightning callback's TorchMetric has the batches that a worker replays

**Fixed.** A tester of the clients found it, with real processes.

**How it showed.** A module and a callback each summed their training samples in a `SumMetric`, and one of three workers was paused and then replayed to the epoch's end. The module had 166, which is right, and the callback 240.
With no pause both had 240. The weights are not affected.

**Cause.** `RingsumStrategy._metrics` lists only the module's metrics and what is logged. An evaluation's lost pass looks in the callbacks too.

**Fix.** The state of a callback's metrics is noted before a spare batch too, and put back after it. Unlike the module's, they are not emptied by a copy from a later epoch, since one may hold a best score.

**Cost.** By reasoning: such a metric of something that is the same on all workers, such as the gradient's norm, now lacks the steps that a worker replays, as the module's do.
An update in `on_train_batch_start` comes before the note, and is not taken back.

**Test.** `test_a_training_metric_leaves_out_the_batches_that_a_restart_replays[callback]`.

**Attacked**, by a tester of the fix, with two processes. A callback counted steps in a `SumMetric` that it kept in its `state_dict`. After rank 0's restart the checkpoint had 9 of 10, and 10 before the fix.
So a callback with a `load_state_dict` or an `on_load_checkpoint` is left as it was before: its state is the job's, and its metrics have the spare batches. Test: `test_a_metric_that_its_callback_saves_has_every_step_after_a_restart`.

**Still open** for such a callback's sum of its own worker's samples. Test: `test_a_training_metric_leaves_out_the_batches_that_a_restart_replays[loading]`, which is expected to fail.
