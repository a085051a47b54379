# A worker that woke after the job's end exited 70, though the model was saved

**Fixed.** The check of the promises found it.

**How it showed.** In `saves` with seed 575436474, under Accelerate, one worker exited 70 and the other three 0 (P60, P83). No file was lost.
That run's record is gone, and four more runs of the seed passed. Its only faults are freezes, and it aims them at the last `save_model()`. A freeze there
that outlasts the others gives the same exit codes every time.

**Cause.** At their end, workers ask one another who has written what `save_model()` was given. One that woke after the others had ended got no answer.
Unless it had written the model itself, it said "the model has not been saved". Trainer shares that code.

**Fix.** With no answer it goes by the writer's mark in the folder, as it does before each step.

**Test.** `test_a_worker_that_wakes_after_the_end_does_not_say_that_a_saved_model_is_lost`. By hand, 24 freezes before, in and after the save, of about
the heartbeat's timeout, all ended with 0.

**Cost.** None. A worker that cannot see the writer's folder still exits 70.

**Checked** by another, who read the last fix and ran its test on a busy machine, but tried no new script. That found nothing.
