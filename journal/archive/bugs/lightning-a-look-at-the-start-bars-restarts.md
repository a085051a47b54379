# A look at a batch in Lightning's `on_train_start` bars every restart

**Open.** A tester of the clients found it, with real processes.

**How it showed.** A module took `next(iter(self.trainer.train_dataloader))` there, on all ranks or on rank 0. A restarted worker raised `CallMismatch`, and nothing had warned of that. Without the look it came back.
With the look on rank 0 alone, that rank also raised `Diverged` in a resume from 2 workers on 4. Nothing was lost.

**Cause.** `EndlessLoader.__iter__` knows no look, unlike `Loader`'s. It begins a step and so ends the set-up, before the strategy's own `on_train_start` makes its collectives. It also sets `_has_dealt`, by which `_advance` leaves out `_resume_in`.

**Fix.** None was tried. Call `_end_look` when such an iterator is closed before a step.

**Test.** `test_a_lightning_script_that_looks_at_a_batch_as_training_starts_can_restart`, in `tests/pytorch/test_loop_idioms.py`, is expected to fail.
