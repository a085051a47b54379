# A Lightning worker that took a copy began an old step's checkpoint again, and died

**How it showed.** A tester of the clients found it. With accumulation, a worker was paused just after a step at which
`ModelCheckpoint(every_n_train_steps=n)` had saved. It woke, and raised `CallMismatch`. Nothing was lost.

**Cause.** While `global_step` is a multiple of n, Lightning looks at the scores after every batch, also those of the next step, and ringsum
gathers them. A copy that comes before a step's last batch leaves `global_step` as it was until the optimizer's step. So the worker gathered
where the job did not, or the other way round. The copy also brought the job's `_last_global_step_saved`, so the old step looked unsaved.

**Fix.** No worker looks again at a step that has been saved, and one that has taken a copy looks by the job's step until that step ends.
A first try, which only put off loading the callbacks' state, still made the gathers, and died whenever the copy's step was not due too.

**Test.** `tests/pytorch/test_framework_state.py`, `test_a_copy_inside_a_step_does_not_make_lightning_save_an_old_step_again`.

**Cost.** A step after a save makes fewer collectives.

**Attacked.** A worker with a copy at first did not look at all, and so raised `CallMismatch` where the job had looked and found no better score,
which used to pass with `every_n_train_steps=1`. Test: `test_a_copy_inside_a_step_follows_a_checkpoint_that_found_no_better_score`.
Healthy jobs left the same 191 checkpoints as DDP, over 12 callbacks and 3 settings of accumulation and validation.

**Still open.** A copy says that its step has been saved, but not whether that was at the step's end, or after one of the next one's batches. In the latter case the
job has looked, and the worker does not. If the script makes a collective in those batches too, as by `sync_dist`, that worker raises `CallMismatch`. Nothing is lost.
Never looking inside a step would end this, but that is where Lightning sees the score of a validation that followed the step, so best checkpoints would be missed.
`test_a_copy_inside_a_step_follows_a_checkpoint_that_was_saved_inside_it` is expected to fail.

**Attacked again.** Eight jobs with accumulation paused rank 0 or 2, or killed rank 0, with and without `monitor`. All 37 checkpoints had the weights and the optimizer's count of their step.
