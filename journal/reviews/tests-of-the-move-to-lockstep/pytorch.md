# Tests of the wrapper, the hook and the loader after the redesign

Files are in `tests/pytorch`, as of ace43432. The frameworks, the backend and the replicas have lists of their own.

## Files whose tests of survival moved to `Job`

The new tests are in `tests/job`. Their names are given without `test_`.

| file | now |
|---|---|
| `test_survival.py` | `a_paused_worker_replays_every_update_and_no_loss`, `a_worker_too_far_behind_takes_a_copy_in_the_middle_of_its_step`, `a_restarted_worker_takes_the_jobs_state_over_its_old_checkpoint`, `workers_stay_identical_through_an_absence_at_two_bits` |
| `test_faulty_accelerator.py` | `a_faulty_accelerator_is_named_and_leaves_and_costs_no_batch_or_loss_scale`, `a_faulty_accelerator_is_named_even_where_the_ring_cannot_spare_it` |
| `test_joining.py` | `weights_and_moments_arrive_in_the_tensors_that_training_goes_on_with`, `a_worker_that_was_no_part_of_the_launch_joins_in` |
| `test_lone_restarts.py` | `a_restart_that_is_left_alone_before_its_first_step_forks_no_history`, `a_worker_that_is_interrupted_in_its_copy_neither_saves_nor_trains` |
| `test_lost_batches.py` | `the_rest_of_a_much_longer_shard_is_not_lost_with_its_worker`, `workers_that_are_killed_in_order_take_no_batch_with_them` |
| `test_stages.py` | `a_copy_has_the_scheduler_of_the_present_stage` |
| `test_step_that_only_announces.py` | `a_round_whose_only_batch_died_with_its_worker_calls_no_update` |
| `test_what_a_restart_cannot_see.py` | `a_restarts_set_up_sees_the_first_weights_and_may_keep_them_as_an_anchor` |

## Files that went with their mechanism

What such a file tested of a healthy job or of a whole restart was written again, in fewer tests, in the file on the right.

| file | mechanism that is gone | what still holds is in |
|---|---|---|
| `test_replicas.py`, `test_right_weights.py`, `test_tables.py` | finding a script's state, and copying it to a joiner inside `backward()` | `test_alike.py`, `test_counting_steps.py`, `test_script_styles.py` |
| `test_mixed_resumes.py`, `test_slow_first_worker.py` | a first step without some first workers | `test_alike.py` |
| `test_right_data.py`, `test_right_data_variants.py`, `test_place_in_the_data.py`, `test_epochs_cut_short.py`, `test_resuming_at_an_epochs_end.py`, `test_held_batches.py`, `test_loop_idioms.py` | dealing lost batches again, and inferring the script's loop | `test_loader.py`, `test_own_batches.py` |
| `test_small_steps.py`, `test_spare_batches.py`, `test_carrying.py`, `test_interrupted_short_step.py` | void steps, and taking back what a replayed pass had done | `test_loader.py`. A short step whose passes are repeated is now refused. |
| `test_remembering.py`, `test_long_streams.py`, `test_split_stream_counts.py` | probing samplers in a child, and seeking while the job runs | `test_own_batches.py` |
| `test_leaders_own_saves.py`, `test_saved_files.py`, `test_starting_over.py`, `test_relaunch_after_a_restart.py`, `test_launchers_verdict.py` | hooks on a script's files, and the store's record of who must resume | the tests of `save` |
| `test_restarts_in_set_up.py`, `test_usual_scripts.py`, `test_what_late_fixes_cost.py` | a lone restart that runs its set-up inside a live job | `test_lockstep_faults.py` |
| `test_own_loaders.py` | a `Loader` inside each framework | `tests/integrations` |
| `tests/differential/test_differential.py` | its oracle, a model of DDP on the workers that were left | `tests/differential`, whose oracle is DDP itself |

The scripts that only those files ran went with them.

## Single tests

| file | test | what happened, and why |
|---|---|---|
| `test_loader.py`, `test_own_batches.py` | all | Written again for lockstep. Samples that kill their readers, late workers and lone restarts are tests of `Job` now. |
| `test_wrapper.py` | a joiner's copy (two tests), a late worker, a worker that leaves, too few workers | Gone. A loss ends the run: `test_a_lost_worker_is_named_and_the_optimizer_cannot_step`. |
| | a worker that changes its weights is stopped alone | All stop now: `test_alike.py`. |
| | a large buffer that changes is refused; the refusals of `SyncBatchNorm`, LBFGS and ZeRO | Those refusals are lifted. |
| | a scaler that could be another model's is not guessed | No scaler is guessed: `test_a_scaler_that_was_not_named_is_stopped_before_its_first_update`. |
| | gradients are not copied | It reads the address in another way, since `data_ptr()` would itself copy a copy-on-write tensor. |
| `test_averages.py`, `test_absent_gradients.py` | a retry, a replay's bits, a step with no member, a worker that sat out | Moved to `test_exchange.py`, on the layer that `Job` uses. |
| `test_averages.py` | a step that fails | It fails with `WorkerLost`. |
| `test_checkpointing.py` | a joiner's step, a newcomer's rollback | Nobody joins a running job. |
| | signals that are held (three tests) | ringsum wraps no handler now: `test_a_step_that_a_signal_kept_from_the_optimizer_is_not_saved_as_applied`. The test of a signal at any point follows the guide's new advice. |
| | a state of the last release loads | `test_released_scripts.py` loads whole checkpoints of ace43432. |
| `test_collected_hook_state.py` | the hooks of updates survive a collection | That table of hooks is gone. The test through a real optimizer stays. |
| `test_optimizer_widths.py` | a ring that was not told of Muon | Only the hook can be untold now: `hook_training.py`. |
| `test_shared_gradients.py` | a snapshot's memory; memory that is not moved while lent | They tested a patch of PyTorch's storages. The other three now test `lend`. |
| `test_discards.py` | a NumPy script's spike | It belongs to `ring.discard`, in the core's tests. |
| | what an optimizer has applied is not written off | Two of its cases throw a step away, and expected no write-off, since only spikes had one. They now expect exactly one. `test_an_optimizer_loses_nothing_when_another_throws_its_part_of_a_step_away` checks the applied part. |
| | a masked weight stays | It is no longer expected to fail. |
| `hook_training.py` | a resumed run continues bit for bit | It applies its last three steps, since clearing them would now write residuals off. |
| `test_recipe.py` | a kill, a freeze and a resume | The kill restarts all. The freeze is in `test_lockstep_faults.py`. |
| | a validation that loses a worker, and one whose sampler ignores its rank | `EvalLoader` reads no other worker's share now. |
| `test_speech_example.py` | learns through a restart | It has no lone restart, and also runs the released script. |
| `parity_cases.py` | all | They name their scaler. |

## New tests that were corrected after they had failed

| test | what was wrong |
|---|---|
| `test_drawn_scripts.py` | Seed 2 drew a `Loader` that accumulates without `no_sync()`, which ace43432 refuses too. That is no longer drawn. |
| | Seed 2 kills rank 1 just before a save. The DDP script's rank 0 saved without it, where `model.save` waits for all. The DDP script now has a barrier there. |
| | In seed 8, the plain DDP run ended with "terminate called without an active exception", which we take for Gloo's threads at shutdown. Scripts on Gloo now exit without that shutdown. |
| `test_careless_scripts.py` | It bounded the samples that are read, which repeats can exceed. It now asserts that some repeat and some are missed. |

## Changed with the fixes of known issues

| test | what changed |
|---|---|
| `test_a_short_last_step_counts_each_batch_once_if_the_script_makes_one_pass_of_them_all` | It was expected to fail. As `test_one_pass_of_all_of_a_short_steps_batches_is_refused_before_a_repeat_counts` it expects an error. |
| `test_a_cycle_that_a_resume_has_left_empty_is_refused_in_a_loop_over_steps` | It was expected to fail. As `test_a_loop_over_steps_that_an_empty_cycle_has_ended_cannot_save_its_weights` it expects the error later, at the save. |
| `test_a_scripts_own_sum_over_its_batches_has_each_sample_once` | It passes now, with four more sizes. |
