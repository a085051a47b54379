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
It is not compared under a framework, whose hooks may run a batch late after a copy, or for a class with its own `__iter__`, whose seed may mean anything.

**At first given up: to give the restart the right seed** (`test_a_seed_that_is_raised_in_each_epoch_is_right_after_a_load`). Take `seed += 1` in each epoch, and `seed = 1 if epoch >= 2 else 0`, each loaded at the top of epoch 2.
Both change the sampler's seed from 0 to 1. The first needs 3, and the second 1.

**The seed's comparison was attacked, and had a new bug.** With `sampler.seed = epoch`, a worker that was paused until it took a copy in a later epoch raised a false `Diverged`, and went on before.
That step was checked with the copy's place and the old epoch's seed. A pause that ends in a replay was right. The new test passed 19 cases of 19 on a crowded core.

That is fixed. The copy now has the job's seed, which stands until the script has been at that epoch's top: `test_a_copy_from_a_later_epoch_has_the_jobs_seed_until_the_script_sets_it`.

**That fix had a new bug too.** Another tester had a script go back to an earlier epoch's top inside its loop, and then restarted a worker, which raised a false `Diverged`.
That is fixed: such a load now counts as that epoch's top (`test_a_loop_that_has_gone_back_to_an_earlier_epochs_top_has_the_seed_of_a_restart`).
Another tester went back to an earlier epoch's top, middle and last step, and to a step of the same epoch, and then killed a worker. Nothing was raised, and all ended with the same weights.

**The restart now has the right seed, in a loop over `loader.epochs()`.** The loader's state has the seed that the sampler had at this epoch's top, before the script's line. A worker that comes to that top by a load or a copy
is given it, if its sampler began with the job's first seed, and its script has not set another since a load. That tells the two scripts above apart. Tests: `test_a_seed_that_is_raised_in_each_epoch_is_right_after_a_load`,
`test_a_worker_that_leaves_epochs_out_has_the_jobs_raised_seed`. With three processes and a sampler of another class, the epochs after a kill had 34 to 40 samples of 48, and now have all. So they do after a pause that ends in a copy, and with `DistributedSampler`.

**Cost.** The state has a new key, `top_seed`. By reasoning, a script that makes up for missed epochs inside its loop, by raising the seed several times, now raises it too far.

**Given up: under a framework,** whose epochs' tops ringsum does not see. After a kill under Lightning, the restart's seed stayed 2 behind, at exit 0. The attempt compared the seeds there too, and that restart raised `Diverged`. But so did a right script,
with `seed = current_epoch + 1`, in 3 runs of 3 where a paused worker took a copy just after Lightning's next epoch had begun. All three pass without the attempt, so it was undone.

**Given up: a resume from between two epochs.** All workers then have the same seed, the first, as under DDP. By reasoning no fix is possible: a `seed += 1` at the epoch's end may come before the save or after it. That test's cases for both are expected to fail.

**The restart's seed was attacked.** A tester of the fix ran three processes, before and after it, with `DistributedSampler` and with a sampler of another class. Kills: `+= 1` at the top, with and without making up for it in the set-up.
Pauses that end in a copy, and resumes: `+= 1` at the end, and `seed = epoch % 2`. Every epoch now had all 48 samples. So it did after a kill with an unused seed for each rank.

**Open, and new with that fix.** With `seed += epoch - last` in the loop, the epochs after a kill had 36 to 38 samples of 48 at exit 0, or raised `Diverged` with `DistributedSampler`. Before the fix they had all.
The fix stays, since `+= 1` is much commoner. No other was tried. `test_a_script_may_make_up_for_missed_epochs_in_its_seed` is expected to fail.
