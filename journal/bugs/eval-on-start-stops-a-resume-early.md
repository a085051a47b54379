# With `eval_on_start`, Trainer's resume may stop early

**Now.** A limit that stock DDP has too, which `tests/integrations/test_stock_limits.py` shows.

**Partly fixed.** An independent attempt to break [a fix](a-kill-in-an-epochs-evaluation-skips-it.md) found it.

**How it shows.** A resume evaluates a step for the second time. `EarlyStoppingCallback` counts the equal score against its patience, so a run of 8 steps ended after 5, with exit code 0.

**Cause.** Trainer obeys `eval_on_start` in a resume too. The owed evaluation brought that to checkpoints by steps, which had been spared.

**Fix.** An owed evaluation takes the place of that of `eval_on_start`.

**Left.** A checkpoint that follows its step's evaluation, or that has none. Dropping `eval_on_start` from every resume was weighed, but a script may resume just to get that evaluation.

**Cost.** None in a step.

**Test.** `test_an_owed_evaluation_takes_the_place_of_eval_on_start`. `test_eval_on_start_does_not_stop_a_resume_whose_step_has_been_evaluated` is expected to fail.
