# A resume from an epoch's last step skipped the lines at that epoch's end

**How it showed.** A script saved every 5 steps, and stepped its scheduler after each epoch. Resumed from step 10 of 10,
its rate was ten times too high for the rest of the run.

**Cause.** The Loader moves to the next epoch in the last step, and its state did not say that the script had yet to
leave the loop over batches.

**Fix.** The state says so. `epochs()` and `loader.epoch` then give that epoch once more, with no batches. A script with
its own counter gets the same if it gives that epoch to its sampler's `set_epoch`.

**Test.** `test_a_resume_from_an_epochs_last_step_runs_that_epochs_end_once`, in `tests/pytorch/test_right_data.py`.

**Cost.** The state has a new key, `is_ending`; old states load. The lines after the loop must cope with an epoch that
had no batch. A script that keeps an unfinished iterator past its epoch's end, and saves then, runs those lines again.

**Open.** A script with its own counter and no such `set_epoch` may mean either epoch: `step // len(loader)` gives the
next, and a saved `epoch` the old one. An empty loop would cost the former an epoch of data, and an error would stop
every `while True:` loop from resuming. It goes on with the next epoch, as before. The test's `own` cases are expected
to fail.

**Attack.** A rollback between epochs, and a `break` after the last batch, were right. Three routes were not, and their
tests are in `tests/pytorch/test_right_data_variants.py`.

- New: a script with its own counter that only logged `loader.epoch` lost a whole epoch. Fixed if it gives its epoch to
  `set_epoch`, and **Open** otherwise: `test_a_script_that_only_logs_the_loaders_epoch_loses_no_epoch`.
- New, and **Open**: a script that saves at an epoch's end with its iterator unfinished, as after `len(loader)` calls of
  `next()`, resumes in that epoch. It gets `StopIteration`, or runs the end twice. Only the caller's bytecode would tell
  it from a `for` loop. The fix is kept, since the old bug met plain loops:
  `test_an_epochs_end_is_not_run_again_if_the_script_saved_there_with_its_iterator_open`.
- Old, and **Open**: one that leaves both loops in an epoch's last step, and then saves, skips that end:
  `test_an_epochs_end_is_run_if_the_script_left_both_loops_in_its_last_step_to_save`.
