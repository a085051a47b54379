# SpeechBrain's mean training loss included spare batches

**Fixed.**

**How it showed.** A tester suspected it from reading. Of three workers one died, and another had a spare batch in the epoch's last step. Its `on_stage_end` was given 32.0, where its real batches had 38.2.

**Cause.** `update_average` was given every batch.

**Fix.** In training it passes over a spare batch, and counts only the rest. A worker that has had no other in the epoch still has their mean, which is nearer than 0.

**Test.** `test_speechbrains_mean_loss_leaves_spare_batches_out`, in `tests/pytorch/test_framework_state.py`.

**Cost.** None. As under DDP, the mean is of this worker's own batches.

**Attacked.** It held in the finder's script, and with accumulation through a pause.
