# The tests of survival that moved to `Job`

These seven files were in `tests/pytorch` at ace43432. The new tests are in `tests/job`, most in `test_job_survival.py`. Names are given without `test_`.
The old workers were mostly threads, and a fault was often a private flag. The new ones are processes, and a fault is a signal.

## `test_survival.py`

The script has the same clipping, schedule, two micro-batches and loss scale of 64. w2 stops or dies at step 5, w1's loss overflows at step 9, and w2 returns at step 20.

| old | new |
|---|---|
| `a_paused_worker_replays_without_backward_passes`, `a_loop_that_calls_replay_skips_forward_passes_too` | `a_paused_worker_replays_every_update_and_no_loss`; at 2 bits, `workers_stay_identical_through_an_absence_at_two_bits[pause]` |
| `a_worker_too_far_behind_takes_a_copy_in_the_middle_of_its_step` | the same name |
| `a_restarted_worker_takes_the_jobs_state_over_its_old_checkpoint` | the same name |
| `replicas_stay_identical_through_a_restart_at_two_bits` | `workers_stay_identical_through_an_absence_at_two_bits[restart]` |

Two expectations differ. The overflow used to cost all workers step 9, and now only w1 sits it out. The old replay compared the weights to 1e-5. The new one also compares
the optimizer, the scheduler, the buffers and an average, to 2e-5 plus 2e-4 of the value.

## `test_faulty_accelerator.py`

| old | new |
|---|---|
| `it_is_named_and_evicted_and_the_others_get_their_loss_scale_back` | `a_faulty_accelerator_is_named_and_leaves_and_costs_no_batch_or_loss_scale` |
| `it_is_named_even_where_the_ring_cannot_spare_it` | `a_faulty_accelerator_is_named_even_where_the_ring_cannot_spare_it`. All used to fail. Now the rest wait for its replacement. |

## `test_lost_batches.py`

It checked that `loader.lost` counted the batches that a fault had lost. `Job` loses none, so the new tests require that each item counts once.

| old | new |
|---|---|
| `a_worker_that_is_gone_may_have_had_the_odd_sample`, `the_rest_of_a_longer_lane_is_lost_with_its_worker`, `lost_has_the_rest_of_a_much_longer_lane_...` (expected to fail), `the_rest_of_a_restarted_stream_...` | `the_rest_of_a_much_longer_shard_is_not_lost_with_its_worker` |
| `lost_does_not_fall_when_an_epoch_is_cut_short`, `the_rest_of_an_epoch_that_resumes_with_other_batches_is_counted` | `uneven_shards_count_once_through_a_kill_and_a_resume_at_another_size`, `each_batch_counts_once_in_each_turn_whoever_is_late_leaves_or_resumes` |
| `a_sampler_that_is_never_the_same_may_repeat_after_a_restart` | `an_order_that_depends_on_the_worker_is_blamed_on_the_data` |
| `a_stream_that_resumes_in_another_order_at_its_last_batch_has_lost_that` | `a_resume_in_another_order_is_refused_until_its_shards_may_start_again` |

## `test_lone_restarts.py`

| old | new |
|---|---|
| the three in which a restart is left alone before its first step | `a_restart_that_is_left_alone_before_its_first_step_forks_no_history` |
| the two in which a restart takes a save over (one expected to fail) | No script saves. `the_best_checkpoint_and_an_early_stop_survive_a_death_as_they_are_decided` kills w0 at its save. |

## `test_joining.py`

| old | new |
|---|---|
| `weights_and_moments_arrive_in_the_tensors_that_training_goes_on_with` | the same name |
| `tensors_that_numpy_cannot_reach_are_copied_chunk_by_chunk` | the same name |
| the two about an old checkpoint, and `a_model_that_the_script_changes_after_wrapping_is_fetched_again` | `a_restarted_worker_takes_the_jobs_state_over_its_old_checkpoint`. The copy comes in `job.run`, after all set-up. |
| `a_half_loaded_model_can_be_neither_saved_nor_trained` | `a_worker_that_is_interrupted_in_its_copy_neither_saves_nor_trains` |
| `a_handler_may_look_at_the_residual_while_its_worker_gives_out_a_copy` | Removed. A job gives its script no ring. |

## `test_right_data.py`

| old | new |
|---|---|
| `a_worker_that_is_away_while_the_loader_is_made_keeps_its_data`, `one_kill_makes_no_batch_of_one_...`, `no_sample_is_put_off_...` | `the_rest_finish_the_job_when_a_worker_is_killed`. Batches are never cut again. |
| `a_sampler_that_counts_its_own_epochs_...`, with its late worker | `a_late_worker_is_skipped_and_its_batches_still_count_once` |
| `a_resume_on_many_more_workers_puts_off_no_sample` | `a_job_that_is_killed_whole_resumes_at_any_size` |
| `a_batch_is_let_go_only_if_it_kills_several_workers`, `with_drop_last_a_bad_sample_is_found_with_full_batches` | `a_batch_that_kills_each_of_its_workers_is_named_and_dropped`. The whole batch goes, where the dealer found the one sample. |
| `a_batch_is_not_blamed_for_restarts_...`, `a_stream_begins_again_if_its_worker_keeps_dying_...`, `a_worker_that_only_says_that_it_has_restarted_is_no_member` | `a_worker_that_keeps_dying_takes_no_batch_with_it` |
| `workers_that_are_drained_in_order_take_no_sample_with_them` | `workers_that_are_killed_in_order_take_no_batch_with_them` |
| `a_lane_that_is_longer_than_all_others_is_read_to_its_end` | `the_rest_of_a_much_longer_shard_is_not_lost_with_its_worker` |
| the three in which a validation loses a worker, or one misses a call | `scores_and_transcripts_are_whole_and_in_order_though_a_scorer_dies`, `a_worker_that_is_frozen_in_an_evaluation_...`, `scorers_that_are_too_slow_for_their_round_still_count_once` |
| `a_rate_is_held_in_added_steps_...`, `an_overflow_in_an_epochs_last_step_adds_no_step_to_a_schedule` | Removed with the patch of the schedulers. A job with a schedule of fixed length gives `steps=`. |

The rest have no absent worker. They are the `Loader`'s, or probe a sampler: see [pytorch.md](pytorch.md).

## `test_right_weights.py`

| old | new |
|---|---|
| `the_only_member_of_a_step_does_not_outvote_the_sound_replicas` | `the_only_worker_with_a_batch_does_not_outvote_the_sound_ones` |
| those in which a restart clones, flattens or transposes the weights, and is refused | `a_restarts_set_up_sees_the_first_weights_and_may_keep_them_as_an_anchor`. It uses a NumPy copy, which was expected to fail. |
| the four about a step without members | `a_round_whose_only_batch_died_with_its_worker_calls_no_update` |
| `a_copy_has_the_scheduler_of_the_present_stage` | the same name |
| `a_copy_of_a_model_that_was_pruned_after_wrapping_says_what_to_change` | `a_model_that_a_task_prunes_is_refused_since_no_restart_could_load_it` |
| those about a replay's micro-batches, `autograd.grad` and cut graphs | `a_paused_worker_replays_every_update_and_no_loss`. A replay calls no loss. |
| those about a restart's or a late worker's collective calls | Removed. A job matches no call by its order. |

The rest have no absent worker. They are about the wrapper's loads and resumes: see [pytorch.md](pytorch.md).

## Changes to `Job`'s own tests

| test | change | why |
|---|---|---|
| all that use `Script` | BatchNorm's `eps` is 0.1, and was 1e-5. No tolerance changed. | Two replays in plain PyTorch, which differed only in the order of their sums, were 4.6e-5 apart after 31 steps. The job was 4.6e-5 from one of them. |
| `an_order_that_depends_on_the_worker_is_blamed_on_the_data` | Its batches have two items. | BatchNorm raises on one, which ended the job first. |
| `tied_unused_frozen_recomputed_and_normed_layers_...` | It keeps no average. | PyTorch's `AveragedModel` raises on a cache that is resized. |
| `each_batch_counts_once_in_each_turn_...` | Its table counts a round before it seats newcomers. | So does the job now. The test had found that a mix miscounted when its seats changed. |
| `a_bad_batch_of_an_evaluation_is_named_and_left_out` | It expects the index 16, and not the value 516. | A batch is named by its indices. |
| `test_packing.py`: `tensors_are_read_and_written_where_they_lie` | It is now about contiguous tensors. A `channels_last` one is tested for its values. | A checkpoint needs C order, so such a tensor passes through a copy. |
