# Trainer ended early after a resume on fewer workers

**Fixed.**

**Found by.** A black-box check of the frameworks at 02a09384.

**How it showed.** With `max_steps=60`, a resume on two of four workers saved its final model at step 36, and exited with 0.

**Cause.** Trainer was led to the true epoch, and kept a count of epochs that assumes the present size throughout.

**Fix.** The limit that the script has given holds, and the other is worked out from the true place. The difference is saved for later resumes. A first try ran to Trainer's own count of steps in both cases, as stock does, which trained 1.2 epochs where one was asked for.

**Cost.** With `num_train_epochs`, the number of steps now differs from stock's after a change of size, since stock repeats or leaves out epochs.

**Test.** `test_trainer_ends_at_the_scripts_limit_and_its_schedules_end_after_a_change_of_size`
