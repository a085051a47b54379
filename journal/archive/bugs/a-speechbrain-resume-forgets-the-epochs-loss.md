# A resume inside an epoch gave SpeechBrain the mean loss of the rest of it

**Fixed.** The tester of the clients found it.

**How it showed.** `on_stage_end` was given a loss of 17, where DDP gives 9. `brain.step` counted from 1 again.

**Cause.** `brain.step` was set to 0, since the loader goes on from a step's first batch. SpeechBrain's running mean starts afresh at 1.

**Fix.** A resume keeps the count, rounded down to a whole step.

**Test.** `test_speechbrains_mean_loss_is_of_the_whole_epoch_after_a_resume`.

**Cost.** None. A restarted worker's mean is still of its own batches.

**Attacked**, with two workers. A save at an epoch's last batch, and one after a validation, held. A save in `on_stage_end` for training broke: the next epoch's mean took in the last one's, 7.5 for 5.
That was right before.

That is fixed: the count is kept only inside an epoch, or while its end is owed. Test: `test_speechbrains_mean_loss_begins_afresh_after_a_resume_between_epochs`.

**Attacked again.** Another tester resumed from saves at the end of training, at the end of validation and at an epoch's last batch. All were right.
