# A Lightning worker that took a copy put an old epoch's batches in a later epoch's mean

**How it showed.** A tester of the clients found it. A worker was paused in epoch 0, and given a copy in epoch 1. A value that was 100 in each
batch of that epoch, logged with `on_epoch=True` and `sync_dist=True`, came out as 77 on every worker.

**Cause.** The counters moved into the later epoch, but the old one's end, where Lightning resets its metrics, never came.

**Fix.** Where the late hooks for the epoch's start run, the logged means and the module's TorchMetrics are emptied. Those that are summed over
the workers are not marked as reset, or a copy in an epoch's last step would leave this worker out of their collectives.

**Test.** `tests/pytorch/test_framework_state.py`, `test_a_copy_from_a_later_epoch_leaves_the_old_ones_batches_out_of_lightnings_means`.

**Cost.** A metric that the script never resets loses this worker's part, as it does in a restart.

**Attacked.** Only by reading it, and by repeating its test on busy cores. Nothing was found.
