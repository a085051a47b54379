# The integrations' tests

The new ones are in `tests/integrations`. Those below were in `tests/pytorch`, and were removed with their scripts.
Most asked that a framework's loop outlive a worker. `Job` does not run inside a framework, so they could not move there as they were:
`tests/job` has kills, pauses and late workers for its own loop, and here the same kills are compared with DDP.

## test_frameworks.py

`test_with_no_fault_the_weights_steps_and_logs_are_those_of_its_own_ddp` moved to `test_same_as_ddp.py`, and its script, unchanged, to `scripts/option_tables.py`. The examples are run by `test_an_example_trains_and_resumes_on_another_number_of_workers`, and no longer compared with DDP: smaller scripts are, in `test_a_job_ends_as_under_ddp_with_the_same_kill`. Most of what was refused is in `test_a_script_that_was_refused_before_lockstep_ends_as_under_ddp`.

- `test_a_worker_too_far_behind_to_replay_moves_to_the_jobs_epoch`
- `test_a_killed_rank_0_and_a_paused_worker_end_with_the_same_weights`
- `test_at_32_bits_it_matches_ddp_and_resumes_where_it_was`
- `test_what_is_not_supported_is_refused_before_the_first_step`

## test_framework_faults.py

Nobody is absent, restarts alone or takes a copy. The same kills are in `test_a_job_ends_as_under_ddp_with_the_same_kill`, which also has `prepare_data`. A skipped NaN is in `test_a_recipe_that_skips_nonfinite_gradients_goes_on_as_under_ddp`, and FSDP among the refusals. `save_state` on rank 0 alone now waits with a warning, and has no test.

- `test_no_step_waits_for_a_late_worker_and_no_evaluation_invents_a_dead_ones`
- `test_a_restarted_rank_0_that_counts_from_0_spoils_no_checkpoint_of_accelerates`
- `test_a_checkpoint_is_written_between_rank_0s_return_and_its_first_gradient`
- `test_a_restarted_worker_is_given_what_a_recipe_has_its_checkpointer_save`
- `test_a_restarted_rank_0_of_lightning_validates_and_has_the_callbacks_state`
- `test_a_worker_that_a_copy_takes_into_a_later_epoch_runs_that_epochs_first_hook`
- `test_without_rank_0_trainer_has_the_same_loss_and_succeeds_only_if_it_saved`
- `test_trainer_says_what_to_do_about_huge_logits_and_an_epoch_that_is_cut_short`
- `test_trainer_refuses_fsdp_on_a_cpu_too`
- `test_a_recipe_skips_a_nan_and_sees_its_checkpoints_whole_on_every_worker`
- `test_a_rank_0_that_missed_the_last_step_still_makes_trainers_last_save`
- `test_lightning_lets_rank_0_prepare_the_data_first`
- `test_an_epoch_ends_where_the_framework_says`
- `test_saving_accelerates_state_on_rank_0_alone_is_refused`
- `test_trainers_history_outlives_rank_0_and_its_checkpoints_are_exact`

## test_framework_releases.py

The import no longer checks releases. The extras bound the two that need it.

- `test_an_unsupported_release_is_refused_before_any_of_it_is_imported`

## test_framework_resumes.py

Nobody is absent, restarts alone or takes a copy. Resumes are in `test_a_compressed_job_resumes_inside_an_epoch_with_the_same_bits`, and on more workers in the test of the examples.

- `test_a_preempted_job_resumes_on_as_many_or_more_and_survives_rank_0`
- `test_a_worker_with_a_later_epochs_copy_skips_its_old_epochs_save`
- `test_a_worker_that_replays_follows_a_save_that_one_other_made`

## test_framework_state.py

Nobody is absent, restarts alone or takes a copy. There are no void steps or spare batches, and Fabric's step is now `fabric.strategy.model.step`.

- `test_the_step_of_fabrics_model_can_be_set`
- `test_a_restart_has_each_recoverable_that_speechbrain_would_save`
- `test_a_copy_that_comes_before_a_steps_batches_does_not_count_them_twice`
- `test_a_copy_from_a_later_epoch_leaves_the_old_ones_batches_out_of_lightnings_means`
- `test_a_copy_inside_a_step_does_not_make_lightning_save_an_old_step_again`
- `test_a_copy_inside_a_step_follows_a_checkpoint_that_found_no_better_score`
- `test_a_copy_leaves_speechbrains_count_of_a_steps_batches_alone`
- `test_a_speechbrain_restart_removes_its_scratch_files`
- `test_a_restart_does_not_count_a_recomputed_forward_pass_twice`
- `test_a_restart_knows_of_a_stop_that_lightnings_min_epochs_has_put_off`
- `test_speechbrains_mean_loss_leaves_spare_batches_out`
- `test_speechbrains_mean_loss_is_of_the_whole_epoch_after_a_resume`
- `test_speechbrains_mean_loss_begins_afresh_after_a_resume_between_epochs`
- `test_a_worker_can_restart_while_trainers_best_score_is_numpys`
- `test_a_death_does_not_skew_speechbrains_statistics_of_features`
- `test_a_step_with_no_gradient_keeps_what_was_accumulated_without_no_sync`
- `test_a_short_step_keeps_what_was_accumulated_without_no_sync`
- `test_a_void_step_revives_no_gradient_that_was_cleared_after_replay`
- `test_an_empty_step_revives_no_gradient_that_is_cleared_late`
- `test_a_void_step_keeps_what_one_of_two_optimizers_had_accumulated`
- `test_a_copy_inside_a_step_follows_a_checkpoint_that_was_saved_inside_it`

## test_hugging_face_saves.py

Rank 0 has no successor. Kills and full disks in a save are in `test_a_kill_in_a_save_ends_as_ddp_does_if_killed_just_before_it`, `test_every_moment_of_a_save_and_a_rotation_has_only_whole_checkpoints` and `test_a_full_disk_fails_the_save_on_all_and_spares_the_last_checkpoint`. Links, fences and merges belong to the one writer in `core/saving.py`, which has its own tests. `save_pretrained` is no longer patched, no validation is cut anew, and Trainer counts its own tokens.

- `test_trainers_best_and_last_checkpoints_outlive_a_writer_lost_at_any_stage`
- `test_accelerates_state_outlives_a_writer_lost_at_any_stage`
- `test_a_full_disk_raises_on_all_and_leaves_the_old_checkpoint`
- `test_another_worker_makes_the_last_save_if_its_writer_dies_in_it`
- `test_another_worker_saves_the_same_weights_if_a_writer_dies_during_training`
- `test_a_model_is_saved_if_its_writer_restarts_in_time_for_the_next_step`
- `test_a_job_fails_if_a_save_is_lost_with_its_successor_in_the_last_step`
- `test_a_model_is_saved_after_end_training`
- `test_the_model_is_saved_if_rank_0_dies_after_the_last_step`
- `test_a_trainer_script_whose_last_save_is_rank_0s_alone_fails_without_it`
- `test_a_replaced_run_of_accelerate_spoils_no_file_of_the_next`
- `test_a_lone_save_that_freezes_before_its_rename_spoils_no_file_of_the_next_run`
- `test_of_two_runs_the_new_ones_lone_save_stays_whichever_freezes`
- `test_a_link_is_followed_to_what_any_call_has_saved_through_it`
- `test_a_lone_save_spares_a_checkpoint_that_its_name_leads_to`
- `test_a_launch_may_save_its_model_through_its_own_link_over_an_earlier_ones_file`
- `test_a_run_takes_no_draft_from_a_thread_of_its_own`
- `test_a_stalled_writers_export_by_another_library_spoils_no_later_model`
- `test_save_pretrained_writes_where_a_saved_model_was_moved_copied_or_linked`
- `test_save_model_writes_where_a_model_that_was_saved_twice_was_moved`
- `test_a_successor_takes_no_mark_that_came_with_a_copied_folder_for_its_writers`
- `test_accelerate_saves_a_model_in_a_forked_process`
- `test_a_slow_childs_model_replaces_no_later_one_though_rank_0_is_lost`
- `test_accelerate_saves_in_a_forked_process`
- `test_a_replaced_runs_forked_child_spoils_no_file_of_the_next`
- `test_nor_does_a_child_with_no_store`
- `test_a_child_that_outlives_its_run_saves_only_if_that_has_finished`
- `test_a_child_of_a_run_that_exits_1_spoils_no_file_of_the_next`
- `test_a_child_of_a_finished_job_saves_though_its_parents_next_has_failed`
- `test_so_it_does_if_that_next_job_is_another_program`
- `test_a_restart_before_the_first_step_may_clear_what_its_set_up_has_saved`
- `test_save_pretrained_removes_its_old_shards_and_no_others`
- `test_on_save_is_repeated_from_where_it_was_or_the_job_fails`
- `test_on_save_is_repeated_though_its_writer_restarts`
- `test_what_on_save_adds_to_a_checkpoint_outlives_its_writer`
- `test_a_stalled_writers_save_pretrained_spoils_no_later_model`
- `test_a_worker_that_wakes_after_the_end_does_not_say_that_a_saved_model_is_lost`
- `test_a_worker_restarts_in_a_job_that_was_resumed`
- `test_a_scripts_own_validation_has_the_samples_of_a_worker_that_is_lost`
- `test_a_validation_goes_on_with_a_lost_workers_samples`
- `test_a_worker_that_has_just_returned_adds_no_repeats_to_a_validations_sum`
- `test_rank_0_broadcasts_and_counts_again_after_a_validation_that_it_listened_to`
- `test_a_loss_in_a_validation_leaves_other_loaders_and_later_gathers_alone`
- `test_a_loss_in_a_validation_ends_no_job_that_then_sums_a_flag_or_its_training_loss`
- `test_a_validations_total_that_is_summed_with_gradients_on_has_no_batch_twice`
- `test_a_validation_without_a_worker_gives_no_batch_anothers_labels`
- `test_a_healthy_job_reads_a_loader_that_it_holds_an_iterator_of`
- `test_a_validation_from_a_stream_has_a_lost_workers_samples`
- `test_a_stream_that_looks_up_its_rank_is_read_for_a_lost_worker`
- `test_a_stream_that_looks_up_its_rank_outlives_a_loss_with_no_sample_twice`
- `test_a_healthy_job_keeps_the_processes_of_its_validation_stream`
- `test_a_validation_has_as_many_batches_as_its_len_says`
- `test_trainer_divides_by_the_tokens_of_the_workers_whose_gradients_count`
- `test_a_step_that_loses_a_worker_has_the_gradient_and_loss_of_the_rest`
- `test_a_step_with_smoothed_labels_has_the_gradient_and_loss_of_the_workers_left`
- `test_a_loss_is_known_to_be_divided_by_the_count_only_if_all_its_terms_are`
- `test_trainers_last_epoch_has_every_sample_after_a_fault`
- `test_a_restarted_worker_knows_which_folder_is_the_best`
- `test_an_evaluation_in_a_random_order_has_each_sample_once_after_a_restart`
- `test_a_restarted_worker_loads_a_state_before_it_has_counted`
- `test_a_rank_0_that_has_missed_steps_does_not_name_the_checkpoint`
- `test_workers_that_missed_no_step_outvote_any_number_that_did`
- `test_a_lone_save_never_replaces_a_later_one`
- `test_a_model_in_shards_is_never_a_mix_of_two_saves`
- `test_rank_0_and_the_leader_may_write_the_same_shards_at_once`
- `test_a_folder_is_replaced_in_one_step_unless_it_has_subfolders_of_the_scripts`
- `test_rotation_spares_the_best_and_is_not_misled_by_a_folder_that_was_touched`

## test_keyed.py

Reductions are the framework's own, since no restarted worker has a dict in another order.

- `test_names_are_sorted`
- `test_objects_keep_their_order_whatever_their_addresses`
- `test_names_are_sorted_whatever_holds_them`
- `test_workers_may_have_other_numbers_of_texts_beside_what_is_reduced`

## test_lightning_faults.py

Nobody is absent, restarts alone or takes a copy. Slurm's warning and SIGTERM are in `test_framework_training.py`.

- `test_a_job_of_lightnings_has_the_right_outcome`
- `test_a_restart_runs_the_sanity_check_only_if_the_first_workers_did`
- `test_a_validation_that_ringsum_cannot_cut_anew_still_covers_every_sample`

## test_lightning_scores.py

No evaluation goes on after a loss. `test_a_job_ends_as_under_ddp_with_the_same_kill` kills a worker in one, and compares the scores.

- `test_a_restart_reduces_each_logged_value_with_its_own_kind`
- `test_a_hook_may_compute_a_metric_that_a_progress_bar_also_computes`
- `test_a_mean_that_is_not_reduced_is_a_number_after_a_restart`
- `test_a_lost_validation_leaves_a_hooks_attributes_true_to_what_they_describe`
- `test_a_lost_validation_leaves_no_average_in_place_of_the_weights`
- `test_a_lost_validation_leaves_nothing_of_other_hooks_behind`
- `test_two_callbacks_of_one_class_both_put_the_trained_weights_back`
- `test_a_lost_pass_adds_nothing_to_a_torchmetric_that_no_hook_clears`
- `test_a_lost_validation_sets_no_best_in_a_torchmetric`
- `test_a_lost_pass_adds_nothing_to_totals_that_no_hook_clears`
- `test_a_lost_validation_sets_no_best_and_no_rate_of_the_modules`
- `test_a_lost_pass_adds_nothing_to_a_total_whose_hook_also_swaps_weights`
- `test_a_lost_validations_hook_writes_no_file_by_a_partial_score`
- `test_a_worker_that_returns_during_a_validation_adds_nothing_to_its_sums`
- `test_a_limited_validation_has_the_same_samples_without_a_worker`
- `test_early_stopping_compares_a_shares_score_only_with_its_own_best`
- `test_fabric_reduces_a_restarts_dict_by_its_keys`
- `test_a_scripts_own_loop_over_a_restarts_dict_pairs_its_values`
- `test_a_limited_validation_drops_no_last_batch_without_a_worker`

## test_lightning_state.py

Nobody is absent, restarts alone or takes a copy. These habits are in Lightning's script for `test_a_job_ends_as_under_ddp_with_the_same_kill`.

- `test_a_checkpoint_has_the_state_that_a_lost_rank_0_kept_alone`
- `test_a_resume_does_not_run_the_export_in_a_save_hook`
- `test_a_restart_does_not_run_the_export_in_a_save_hook`
- `test_rank_0_still_writes_if_its_callback_applies_a_copy_at_its_next_use`
- `test_so_it_does_if_that_callback_also_keeps_a_value_of_its_workers_own`
- `test_a_worker_whose_callback_has_not_taken_a_copy_leaves_the_checkpoint_to_another`
- `test_rank_0_still_writes_if_its_callback_has_taken_a_copy`
- `test_a_restart_that_was_given_a_stale_state_does_not_vouch_for_it`
- `test_rank_0_still_writes_if_its_callback_keeps_tensors_in_a_deque`
- `test_a_callback_that_applies_its_state_at_the_start_takes_a_copy`

## test_lost_writers.py

Rank 0 has no successor. Kills and full disks in a save are in `test_a_kill_in_a_save_ends_as_ddp_does_if_killed_just_before_it`, `test_every_moment_of_a_save_and_a_rotation_has_only_whole_checkpoints` and `test_a_full_disk_fails_the_save_on_all_and_spares_the_last_checkpoint`. A URL is now written by Lightning itself, with no fence.

- `test_no_confirmed_checkpoint_is_lost_at_any_stage_of_a_save_or_a_rotation`
- `test_a_frozen_writer_spoils_no_checkpoint_in_an_object_store`
- `test_a_full_disk_raises_on_all_and_leaves_the_old_checkpoint`
- `test_speechbrains_last_epoch_makes_up_for_a_sample_that_its_last_step_lost`

## test_own_exports.py

No job ends without rank 0. Exports and a save on the main process are in the scripts for `test_a_job_ends_as_under_ddp_with_the_same_kill`.

- `test_a_job_fails_without_rank_0s_export`
- `test_a_worker_that_the_script_passes_over_at_its_end_cannot_vouch`
- `test_a_job_fails_if_a_restarted_rank_0_has_missed_a_save_of_accelerates`
- `test_speechbrain_lists_no_half_of_a_checkpoint_that_was_saved_on_main`

## test_watched_ranks.py

A rank is a plain `int` again.

- `test_yaml_writes_it_as_a_number`
- `test_a_job_loads_a_file_that_holds_it`
- `test_any_program_loads_a_file_that_holds_it`
- `test_a_file_that_holds_it_keeps_its_tensors_and_what_they_share`
- `test_a_library_that_wants_exactly_an_int_takes_it`

## test_own_loaders.py

ringsum no longer probes or draws a sampler. `test_a_scripts_own_sampler_or_stream_gives_ddps_batches_after_a_kill` compares such samplers with DDP.

- `test_a_job_with_a_loader_of_its_own_has_the_right_outcome`
- `test_a_restart_has_the_others_order_of_a_random_sampler`
- `test_a_restart_does_not_repeat_the_first_pass_of_a_sampler_that_draws_few_of_many`
- `test_a_sampler_that_goes_by_a_hidden_count_is_refused`
- `test_a_sampler_that_goes_by_a_count_and_a_generator_is_refused`
- `test_a_sampler_with_a_cursor_in_a_list_is_refused`
- `test_a_sampler_with_a_cursor_that_is_no_plain_integer_is_refused`
