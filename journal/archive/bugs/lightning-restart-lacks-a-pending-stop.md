# A restarted Lightning worker trained on when the others had stopped early

**Fixed.**

**How it showed.** A tester suspected it from reading. `EarlyStopping` asked for an end in epoch 1, `min_epochs=4` put that off, and rank 1 restarted in epoch 2. Rank 0 stopped after
epoch 3. Rank 1 began another, and waited for a quorum that never came.

**Cause.** `trainer.should_stop` stays set until Lightning may stop, and is in no checkpoint, so a copy lacked it.

**Fix.** A copy has it. It is set only in a step's last batch, since the worker would otherwise leave its loop before the copy's step.

**Test.** `test_a_restart_knows_of_a_stop_that_lightnings_min_epochs_has_put_off`, in `tests/pytorch/test_framework_state.py`.

**Cost.** None.

**Attacked.** It held in the finder's script, with 2 and 3 batches to a step, and with slow validations and no history, through a kill and a pause.
