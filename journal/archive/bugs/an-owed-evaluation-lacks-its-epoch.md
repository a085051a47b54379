# An owed evaluation fails every restart if its hooks need the epoch's steps

**Now.** Ended by [the rule for a framework's resume](../../the-frameworks-resume-is-its-own.md): no evaluation is owed.

**Partly fixed.** An independent attempt to break [the fix that caused it](../../bugs/a-kill-in-an-epochs-evaluation-skips-it.md) found it.

**How it shows.** A hook for evaluations reads what the epoch's start or its steps have set, such as a clock or a list of losses. Each resume from a checkpoint by steps at an epoch's last raises in that hook.

**Cause.** The owed evaluation comes before any hook of an epoch or a step.

**Fix.** Trainer owes none if a callback of the script's has hooks of both kinds. It then skips that evaluation, as under DDP.

**Left.** Lightning's `on_validation_epoch_end`, and a subclass of Trainer. Most modules that work out a score have that hook, and need no step for it. Sparing them all would silently cost them a validation and a scheduler's step, which is worse than this error. Under Lightning, `resume_in_epoch=False` gets past such a checkpoint.

**Cost.** None in a step.

**Test.** `test_trainer_resumes_with_a_callback_whose_evaluation_needs_the_epochs_start`. The case `AValidationAfterStepsThatItNeeds` of `test_lightning_goes_on_from_every_checkpoint_as_the_unbroken_fit_did` is expected to fail.
