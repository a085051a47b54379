# Trainer's pause forgot an early stop

**Fixed.** A comparison with stock DDP found it.

**How it showed.** A SIGTERM in the step whose evaluation stopped the run gave exit 75, and the resume trained on.

**Cause.** The pause was decided before the evaluation.

**Fix.** It is decided after. So `save_strategy="best"`, whose evaluation used to cancel the pause's save, pauses too.

**Cost.** None.

**Test.** `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `transformers plain save_strategy save_steps eval_strategy eval_steps stops early`.
