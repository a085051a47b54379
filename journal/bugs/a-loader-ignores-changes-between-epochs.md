# A Loader ignored what the script changed between epochs

**Fixed**, but for a seed that the script raises in each epoch. To follow that through a restart is **given up**, and under a framework or with another class of sampler it is **open**, and silent.

**How it showed.** A tester of the clients found it. With SortaGrad, whose sampler turns `shuffle` on after the first epoch,
every epoch was sorted. A new `collate_fn` and a larger `batch_sampler.batch_size` were ignored too.

**Cause.** They were read once, when the Loader was made.

**Fix.** Each iteration looks again, under the integrations too. A new `shuffle` or `seed` orders what is left of the epoch, and
is compared between workers. Only a change is applied, so a restart keeps the job's order. Settings for loading are set on
the inner DataLoader. Another batch size is refused, since `len()` and the planned steps of all epochs rest on it.

**Test.** In `tests/pytorch/test_right_data.py`: `test_a_loader_follows_what_the_script_changes_between_epochs`,
`test_a_resume_goes_on_in_an_order_that_was_changed_after_the_first_epoch`,
`test_a_batch_size_that_is_changed_once_the_loader_is_made_is_refused`.

**Cost.** A script that changes its batch size must resume a checkpoint to do so.

**Attacked** by another, with real processes. With `shuffle` turned on, or on and off again, a new `collate_fn` in each epoch, and a restart
at an epoch's top or inside one, every sample counted in every epoch. Two scripts that ran before, with their change ignored, now stop. With
`sampler.seed += 1` in each epoch a restart raises `Diverged`. A new `collate_fn` that is a dataclass with a tensor in it raises torch's
"Boolean value of Tensor", since `follow_settings` compares by `!=`. The integrations and a resume were not tried.

A `collate_fn` is now compared by identity: `test_a_new_collate_fn_is_followed_though_it_cannot_be_compared`.

**`sampler.seed += 1` was silent where the Loader reads through the sampler**, as with `drop_last=True`, or a sampler over another object than the dataset. After one restart the epochs had 46, 39 and 40 samples of 48, and all exited 0.
A `DistributedSampler`'s seed is now compared there too, from an epoch's second step, and that restart raises `Diverged`: `test_a_seed_that_a_restart_has_not_raised_is_noticed_with_drop_last_too`, which failed without it.
It is not compared under a framework, whose hooks may run a batch late after a copy, or for a class with its own `__iter__`, whose seed may mean anything. No fix was tried for those.

**Given up: to give the restart the right seed** (`test_a_seed_that_is_raised_in_each_epoch_is_right_after_a_load`). Take `seed += 1` in each epoch, and `seed = 1 if epoch >= 2 else 0`, each loaded at the top of epoch 2.
Both change the sampler's seed from 0 to 1. The first needs 3, and the second 1.

**The seed's comparison was attacked, and had a new bug.** With `sampler.seed = epoch`, a worker that was paused until it took a copy in a later epoch raised a false `Diverged`, and went on before.
That step was checked with the copy's place and the old epoch's seed. A pause that ends in a replay was right. The new test passed 19 cases of 19 on a crowded core.

That is fixed. The copy now has the job's seed, which stands until the script has been at that epoch's top: `test_a_copy_from_a_later_epoch_has_the_jobs_seed_until_the_script_sets_it`.

**That fix had a new bug too.** Another tester had a script go back to an earlier epoch's top inside its loop, and then restarted a worker, which raised a false `Diverged`.
That is fixed: such a load now counts as that epoch's top (`test_a_loop_that_has_gone_back_to_an_earlier_epochs_top_has_the_seed_of_a_restart`).
Another tester went back to an earlier epoch's top, middle and last step, and to a step of the same epoch, and then killed a worker. Nothing was raised, and all ended with the same weights.
