# A resume from an epoch's last step skipped the lines at that epoch's end

**Fixed**, but for two pairs of scripts that ringsum cannot tell apart, which are **given up** below.

**How it showed.** A script saved every 5 steps, and stepped its scheduler after each epoch. Resumed from step 10 of 10,
its rate was ten times too high for the rest of the run. The first fix left that for a script with its own counter, and
for one that left both loops to save. It also cost an epoch to a script that only logged `loader.epoch`, and ran the end
twice for one that saved there with its iterator unfinished.

**Cause.** The Loader moves to the next epoch in the last step, and its state did not say that the script had yet to run
that epoch's end. Where the script counts for itself, the Loader then guessed which epoch it meant.

**Fix.** The state says so, also once the script has left `epochs()` in that step. The first loop over batches is then
empty if the script has its epoch from the Loader, or is in `model.steps()`, or gives that epoch to `set_epoch`, which
now goes for 0 and for streams too. It has the next epoch's batches if the script gives that one. Any other script
raises at its first backward pass, as does one that has read `loader.epoch` and also taken `len(loader)`. A script that
saved after the last batch, and comes to the next epoch with that iterator still open, raises there. Nothing earlier
tells it from a `for` loop.

**Test.** `test_a_resume_from_an_epochs_last_step_runs_that_epochs_end_once` in `tests/pytorch/test_right_data.py`, the
three tests of an epoch's end in `test_right_data_variants.py`, and `test_resuming_at_an_epochs_end.py`.

**Cost.** The state has two new keys; old states load. The lines after the loop must cope with an epoch that had no
batch. Without `set_epoch`, a `while True:` loop, a count of `step // len(loader)`, and `range(loader.epoch, n)` with a
progress bar are refused when they resume from such a step, though they used to be right. So is, in a healthy run, a
script that saves in the last step and keeps its iterator unfinished. One that breaks at the last batch, runs the end,
leaves `epochs()` and only then saves runs that end again, as it would from any other step.

**Given up.** Each pair makes the same calls in the same order, and needs opposite answers.

- `for e in range(loader.epoch, n)`, and a script that logs `loader.epoch` [in every run](a-logged-epoch-loses-an-epoch.md) and then counts from `step // 1000`, with no
  `set_epoch`. The second loses an epoch. Refusing both would refuse the documented loop. An `int` that notes its use
  does not help, since `range` calls no method of one, and neither do `%d` and `json`. An object with `__index__` shows
  `range`, but was tried and breaks `json`, `Generator.manual_seed` and `torch.load` of a checkpoint that holds it. The old bug was worse, since it met the documented loop. Test:
  `test_a_script_that_logs_the_loaders_epoch_and_counts_by_a_constant_loses_no_epoch`.

- After a `break` in the last step, a script may save before its epoch's end or after it. Refusing both would refuse
  every resume of a script that ends its epochs by `break` or `islice`. Likewise an iterator that is dropped just after
  a save looks like `save(); break`. Test: `test_an_epochs_end_is_run_if_the_script_saved_between_a_break_and_that_end`.

**Attack.** Six loops were resumed from an epoch's last step, with and without `tqdm` and `set_epoch`, on the old code
and the new. Only `range(loader.epoch, n)` with `tqdm` and no `set_epoch` was right and is now refused. Every other
refused loop used to skip the epoch's end or make an epoch too many. That one makes the same calls as a script that logs
`loader.epoch` and counts by `step // len(loader)`, so the refusal stays. A `len()` that was taken before the load is not
seen, nor is `steps_per_epoch`, so those belong to the first pair above.
