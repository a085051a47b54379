# A kill in an epoch's evaluation skips it

**Now.** A limit that stock DDP has too, which `tests/integrations/test_stock_limits.py` shows. The repair below went with [the rule for a framework's resume](../the-frameworks-resume-is-its-own.md).

**Partly fixed.** A comparison with an unbroken run on stock DDP found it.

**How it shows.** Trainer or Lightning saves by steps, and one save falls on an epoch's last step. After a kill before the next save, that epoch's evaluation and its end are not run again. Stock DDP does the same after that kill.

**Cause.** The framework saves before the epoch's end, and its own resume begins at the next epoch.

**Fix.** The checkpoint records that an evaluation is owed. Trainer's resume makes it before any step, and obeys an early stop. Lightning's makes the validation and the epoch's end.
Putting Trainer's save off until after the evaluation was weighed. An evaluation that crashes would then cost a checkpoint that DDP keeps.

**Left.** A Lightning script with its own `on_train_epoch_end`, or that monitors a mean over the training steps; Lightning 2.4; and Trainer's `on_epoch_end` callbacks. Such a hook would find empty the lists that the epoch's steps fill, and one that stacks such a list would fail every restart. For [that reason](../archive/bugs/an-owed-evaluation-lacks-its-epoch.md) Trainer also makes no evaluation if one callback of the script's follows both the training and the evaluations.

**Cost.** None in a step.

**Test.** `test_a_checkpoint_by_steps_at_an_epochs_last_is_followed_by_its_evaluation` and `test_trainer_ends_with_the_evaluation_that_a_kill_has_cut_short`. The case `AnEpochsOwnEndAfterItsLastBatch` of `test_lightning_goes_on_from_every_checkpoint_as_the_unbroken_fit_did` is expected to fail, as is `test_trainer_owes_an_evaluation_to_a_callback_that_follows_the_epoch`.

**Leads.** An attempt to break this fix saw three differences that 712eff72 has too, and nobody has followed them. A Lightning resume at `max_steps` skips its last validation. After an error in `on_validation_end`, a second fit of the same trainer trains nothing. Trainer with persistent loader processes resumes with the same batches, but other weights.
