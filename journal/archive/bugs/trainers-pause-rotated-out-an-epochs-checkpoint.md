# Trainer's pause rotated out an epoch's checkpoint

**Fixed.** A comparison with stock DDP found it.

**How it showed.** With `save_total_limit=2`, the run ended with a pause's checkpoint in place of the second epoch's.

**Cause.** The pause's counted against the limit.

**Fix.** It has a file `ringsum.paused`, does not count, and goes at the next save or the run's end.

**Cost.** One more checkpoint on disk until then.

**Test.** `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `transformers plain save_strategy eval_strategy eval_steps`.
