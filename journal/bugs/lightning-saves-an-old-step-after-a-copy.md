# A Lightning worker that took a copy began an old step's checkpoint again, and died

**How it showed.** A tester of the clients found it. With accumulation, a worker was paused just after a step at which
`ModelCheckpoint(every_n_train_steps=n)` had saved. It woke, and raised `CallMismatch`. Nothing was lost.

**Cause.** A copy that came before the step's last batch brought the job's `_last_global_step_saved`. `trainer.global_step` follows only at the
optimizer's step, so the next `on_train_batch_end` took the old step for one that had yet to be saved.

**Fix.** While Lightning accumulates, a worker that has trained does not load its callbacks' state. That comes
[at the end of the step's last backward pass](a-copy-counts-a-steps-batches-twice.md), and the counters follow in the same batch.

**Test.** `tests/pytorch/test_framework_state.py`, `test_a_copy_inside_a_step_does_not_make_lightning_save_an_old_step_again`.

**Cost.** None.
