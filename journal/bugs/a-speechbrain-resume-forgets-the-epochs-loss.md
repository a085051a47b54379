# A resume inside an epoch gave SpeechBrain the mean loss of the rest of it

**Fixed.** The tester of the clients found it.

**How it showed.** `on_stage_end` was given a loss of 17, where DDP gives 9. `brain.step` counted from 1 again.

**Cause.** `brain.step` was set to 0, since the loader goes on from a step's first batch. SpeechBrain's running mean starts afresh at 1.

**Fix.** A resume keeps the count, rounded down to a whole step.

**Test.** `test_speechbrains_mean_loss_is_of_the_whole_epoch_after_a_resume`.

**Cost.** None. A restarted worker's mean is still of its own batches.
