# Under Accelerate, a look at a batch spoils a resume from an epoch's last step

**Open.** A tester's sweep of Accelerate scripts found it.

**How it shows.** `next(iter(loader))` at the top of each of `loader.epochs(n)` raises `StopIteration` in every restart. After a look by `for` and `break`, the resume trains that epoch again: 60 steps in place of 40. A warning now says so, unless the script counts its epochs by `loader.epoch`.

**Cause.** Until a model steps, each pass goes on from the checkpoint's place. After an epoch's last step nothing is left there, and the first empty pass is taken for the training. A look under `torch.no_grad()` is told apart.

**Tried, and undone.** The checkpoint recorded the function and text of each line that had only looked, and such a line got a whole pass. An independent attack showed that a resume which trains on such a line repeats the epoch in silence. One script that does so has a dry run and a progress bar in its first launch alone. Nor did it help where both loops read `for batch in loader:`. Counting the looks fails for a script that looks only in its first launch.

**Tests.** Case `accelerate_with_a_resume_that_trains_on_the_line_of_a_look` of `test_a_script_ends_alike_from_each_of_its_checkpoints`. Expected to fail: its cases `accelerate_with_a_look_at_each_epochs_first_batch` and `accelerate_with_one_wrapper_for_a_look_and_the_training`, and `test_a_look_that_needs_no_batch_repeats_no_epoch`.
