# Bugs of 0.2.0 and later that are closed

Each was fixed, or proved to be no bug. [The known issues](../known-issues.md) explain the columns, and have the rest. The verdicts are model-labelled.

| id | what happens | class | origin | state |
|---|---|---|---|---|
| [a restart is not admitted during a cut](bugs/a-restart-is-not-admitted-during-a-cut.md) | A ring that needs a restart to replace one end of a cut forms again without it, for 26 s | promise | new | **fixed**: Script `a_restart_replaces_one_end_of_a_cut_though_it_asks_the_other` |
| [a leaver far behind cannot always hand over](../handing-over-a-residual.md#a-leaver-that-cannot-replay) | A leaver that is too far behind to replay writes its residual off, aloud, if it also has damage to announce or too few members would stay. So does any leaver whose heirs become too few | loss | new | **fixed**: `test_a_leaver_that_cannot_replay_loses_nothing_though_too_few_would_stay`, and eight scripts |
| [a leaver misses a turnover](bugs/a-leaver-misses-a-turnover.md) | A leaver that has missed its view takes a full turnover of its old ring for the job's end, and writes its residual off, aloud | loss | new | **fixed**: It asks the store, and if cut off it tries until its own deadline. One that can reach nobody is a lost machine. Script `a_leaver_that_misses_a_turnover_asks_the_store` |
| [a load parts a list under two keys](bugs/a-load-parts-a-list-under-two-keys.md) | A load parts one list that a `Job`'s state has under two keys, or a NumPy array that two of its containers share | wrong | new | **fixed**: A load keeps it as one object among dicts and lists. Where an object or a view takes part, a write to it is refused. `test_a_load_keeps_a_part_that_containers_have_under_two_keys` |
| an old growing stream repeats batches | A stream's checkpoint of 366eaa30, from after its next epoch had begun, repeats that epoch's first batches, aloud, if a task then changes the list | wrong | caused by a fix | **fixed**: Shards that stay keep their place. `test_a_changing_stream_of_the_last_release_resumes_with_the_batches_that_it_owes` |
| [K13](bugs/unseeded-augmentation-hides-a-ranks-part.md) | A `Job` trains on a fraction of a dataset that keeps only its rank's part | wrong | known | **fixed**: `ids=` or `min_items=` shows a rank's part, and data that declares neither is compared by one batch. `test_a_ranks_part_that_declares_nothing_is_refused_before_any_step` |
| [sigterm cuts a shard short](bugs/sigterm-cuts-a-shard-short.md) | SIGTERM kills a decoder, and the pause's checkpoint takes its shard for ended | wrong | new | **fixed** where the signal reaches the worker or its loader. **Stock** for a decoder that is killed alone, whose reader ignores its exit code. `test_no_item_counts_whose_decoder_has_heeded_a_loaders_signal`, `test_a_decoder_that_is_killed_alone_gives_what_it_gives_under_a_stock_dataloader` |
| [the simulator's owed sum](../rare-schedules-and-escaped-plants.md#the-owed-sum) | The simulator's backend shares an owed sum out in a flush, and the runtime keeps it | lead/test | caused by a fix | **fixed**: Both keep it |
| [five planted bugs escape](../rare-schedules-and-escaped-plants.md#five-plants-escaped) | `make planted-bugs` fails, since no seed catches five of them | lead/test | new | **fixed**: Each has a script that reaches it |
| [two new seeds](bugs/two-new-seeds-fail-in-the-simulator.md) | The simulator's seeds 17180376314 and 12885411456 fail, at 366eaa30 too | lead/test | new | **fixed**: [The first](bugs/only-a-leaver-has-the-last-step.md) now ends the job in 3 s. [The second](bugs/a-lost-worker-takes-over-a-run-in-lockstep.md) could commit nothing. Each has a script |
| [write-offs with no spike](../stale-debts.md) | Under PyTorch, a healthy run writes off the debt of its first, large gradients | loss | caused by a fix | **fixed**: Debts are kept. `test_the_wrappers_tuning_keeps_every_debt_through_owed_rounds_and_spoils_no_step` |
| [a false report](../a-true-report.md) | `report.error` is off manyfold on tiny or concentrated gradients | wrong | caused by a fix | **fixed**: `test_the_reported_error_is_true_for_tiny_and_concentrated_gradients` |
| [quiet columns drown](../scales-of-low-matrices.md) | A matrix of under 24 rows has no column scales, so Adam ends far from its optimum if columns differ in size | wrong | caused by a fix | **fixed**: `quiet_columns_of_a_low_or_very_wide_matrix_get_noise_of_their_own_size` |
| [a member loses touch](../rare-schedules-and-escaped-plants.md) | A member of a blocked ring whose informants all die tells its caller nothing for long | hang | new | **fixed**: `a_member_whose_informants_have_died_calls_on_those_that_it_has_only_heard_of` |
| [a leaver promises a round](bugs/a-leaver-promises-a-round.md) | A newcomer waits `step_timeout` for a round that a leaver of its rack was to fetch | hang | caused by a fix | **fixed**: `nobody_waits_for_a_leaver_of_its_machine_to_fetch_a_round` |
| [an interrupted join spends the name](bugs/an-interrupted-join-spends-the-name.md) | After Ctrl-C in `join`, the next `join` is refused as that of a finished job | crash | caused by a fix | **fixed**: `tests/core/test_interrupts.py` |
| [a NaN went untold](bugs/a-nan-that-was-found-went-untold.md) | A NaN that was found is missed while a lock is held, and all workers repeat the step. One such batch can end a lone job | crash | new | **fixed**: `a_nan_that_was_found_is_told_while_another_thread_has_the_lock`, `test_a_batch_whose_nan_the_ring_has_refused_is_not_taken_for_a_good_one` |
| [a rollback looks like a tie](bugs/a-rollback-looks-like-a-tie.md) | A joiner ends if its witnesses are on either side of a load | crash | new | **fixed**: `members_on_either_side_of_a_load_are_no_tie` |
| [two seeds of fleets](bugs/two-seeds-of-fleets-fail.md) | Two drawn schedules of a changing fleet do not heal | hang | new | **fixed**: Its account has their tests |
| [a functions shards (missed)](bugs/a-save-keeps-one-shard.md) | A saving function that writes one process's shards by `pickle.dump`, or into an archive, is confirmed | loss | new | **fixed**: A function's save is confirmed only by its `check=`. Without one it can still lack converted shards, as under FSDP. `a_function_that_converts_one_processs_local_tensors_is_not_confirmed` |
| [a flush in an evaluation](bugs/a-flush-in-an-evaluation-is-lost.md) | A drain in an evaluation writes off all workers' residuals, aloud | loss | new | **fixed**: A pause or a leaver needs no update, so its round can fall anywhere. `test_a_pause_just_before_an_evaluation_loses_no_residual`, `test_a_pause_inside_an_evaluation_loses_no_residual` |
| [a saves extra round takes a flush](bugs/a-saves-extra-round-took-a-flush.md) | A drain next to a save writes off residuals, if a script's own object has tensors | loss | caused by a fix | **fixed**: No round can lose an owed sum. `test_a_drain_just_before_a_scripts_save_of_an_objects_tensors_loses_no_residual` |
| [thinning misses](bugs/thinning-misses.md) | A later save is thinned if best weights come back by `copy_`, or with their `ringsum_state` | loss | new | **fixed**: `test_a_save_that_lacks_the_weights_of_a_later_run_is_not_outgrown` |
| [leavers forget a written off absentee](../bugs/a-cut-off-leaver-ends-the-job.md) | The last leavers return `True` at once if the others have been away for over `write_off_after` | loss | new | **fixed**: `leave()` raises `RingDead`. `test_the_last_member_is_told_that_the_job_ends_though_the_other_is_written_off`, `test_the_last_members_are_told_that_the_job_ends_though_they_need_no_flush` |
| [a rerun despite restarts 0](bugs/a-rerun-despite-restarts-0.md) | With `--restarts 0`, a script that clears its folder runs again for its export, and loses its checkpoints | loss | caused by a fix | **fixed**: `test_with_no_restarts_no_host_runs_the_script_again_for_a_lost_exporter`, `test_with_no_restarts_no_host_runs_the_script_again_after_a_drain`, `test_each_run_after_a_jobs_end_counts_as_a_restart` |
| [K3](bugs/a-replaced-runs-first-save.md) | A replaced run that is cut off can still save | loss | known | **fixed**: `test_a_run_that_is_cut_off_before_either_run_has_saved_changes_nothing`, and, where nodes share Slurm's submit folder, `test_a_requeue_that_shares_no_store_or_secret_fences_as_it_starts` |
| [plain saves (quiet)](bugs/an-unclosed-file-is-confirmed-torn.md) | As K1, for a function that leaves its file unclosed with warnings silenced | loss | new | **fixed**: `test_a_file_that_is_left_unclosed_is_confirmed_only_if_the_disk_took_it_all` (since removed) |
| [lightning script never sees received sigterm](bugs/lightnings-hooks-never-saw-sigterm.md) | A Lightning script that saves if `trainer.received_sigterm` never sees it, and saves nothing | loss | caused by a fix | **fixed**: `lightning_shows_sigterm_to_every_workers_hooks`, `lightning_shows_sigterm_to_the_training_step_in_which_it_comes` |
| [a late host runs both stages again](bugs/a-late-host-runs-both-stages-again.md) | After two unnamed launches have succeeded on two hosts, a late host runs both again alone, and can write over their results | loss | caused by a fix | **fixed**: `test_a_late_host_runs_neither_of_two_nameless_stages_again` |
| a signal to all processes (pool) | SIGTERM to every process kills a pool inside a loader process, and the pause saves nothing | loss | caused by a fix | **fixed**: `test_a_signal_to_all_processes_spares_a_loaders_pool` (since removed) |
| [K2](bugs/a-fourth-launch-destroys-a-save.md) | The fourth launch that does not resume destroys the first one's save | loss | known | **fixed**: `test_all_the_files_that_other_runs_wrote_are_kept` |
| [K4](bugs/sigterm-in-anothers-long-score-saves-nothing.md) | SIGTERM during another worker's long score saves nothing | loss | known | **fixed**: `test_sigterm_saves_though_another_workers_score_outlasts_the_wait_for_a_silent_ring` |
| [K5](bugs/ctrl-c-saves-no-job.md) | Ctrl-C of a `Job` saves nothing, and killing all workers leaves a gap in its log | loss | known | **fixed**: `test_ctrl_c_saves_and_the_same_command_resumes`, `test_a_checkpoint_is_confirmed_only_once_the_log_has_its_steps` |
| [accelerate rotation keeps the stale checkpoint](bugs/accelerates-rotation-kept-a-stale-checkpoint.md) | After a restart, Accelerate's rotation keeps a stale checkpoint and deletes newer ones | loss | known | **fixed**: `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `accelerate plain accumulation` |
| [trainer pause skips the epochs evaluation](bugs/trainers-pause-skipped-an-epochs-evaluation.md) | Trainer's pause skips an epoch's evaluation, and the best checkpoint is then rotated out | loss | known | **fixed**: `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `transformers plain` |
| [an old log deletes later checkpoints](bugs/an-old-log-deletes-later-checkpoints.md) | A restored old log deletes later checkpoints | loss | known | **fixed**: `test_a_backup_with_an_old_log_keeps_its_later_saves` |
| [retention deletes through a link](bugs/retention-deletes-through-a-link.md) | Retention deletes another folder's checkpoints through a link | loss | known | **fixed**: `test_a_branch_removes_nothing_through_its_links` |
| [a launch empties a restored backup](bugs/a-launch-empties-a-restored-backup.md) | A launch deletes a restored backup's newest checkpoints | loss | known | **fixed**: `test_a_backup_whose_log_was_copied_last_resumes_from_its_newest_save` |
| [retention deletes a users file](bugs/retention-deletes-a-users-file.md) | Retention deletes a user's file inside a checkpoint | loss | known | **fixed**: `test_a_users_files_in_a_checkpoint_outlive_it_and_are_named` |
| [two s3 folders are one](bugs/two-s3-folders-are-one.md) | Two S3 folders whose names differ after `#` or `?` are one | loss | known | **fixed**: `test_names_that_differ_in_any_way_are_different_folders_in_s3` |
| [a save keeps one shard of a dataclass](bugs/a-save-keeps-one-shard.md) | `model.save` of a dataclass keeps only one shard | loss | known | **fixed**: `sharded_tensors_are_saved_whole_whatever_holds_them` |
| [save model deletes other ranks files](bugs/a-merge-deletes-other-ranks-files.md) | `save_model` to a new folder deletes what other ranks wrote there | loss | new | **fixed**: `test_a_merge_into_a_new_folder_leaves_what_others_put_there_meanwhile` |
| [trainer pause rotates out an epochs checkpoint](bugs/trainers-pause-rotated-out-an-epochs-checkpoint.md) | Trainer's pause rotates out an epoch's checkpoint | loss | new | **fixed**: `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `transformers plain save_strategy eval_strategy eval_steps` |
| [sigterms a step apart save nothing](bugs/sigterms-a-step-apart-save-nothing.md) | SIGTERMs that come a step apart save nothing | loss | new | **fixed**: `test_sigterms_that_come_steps_apart_add_up_to_a_pause` |
| [undoing a rollback (best)](bugs/an-undone-rollback-loses-the-best.md) | A rollback that is undone has cost the best checkpoint | loss | new | **fixed**: `test_a_rollback_that_is_undone_has_not_cost_the_first_line_its_best` |
| [another hosts scratch](bugs/another-hosts-scratch-is-removed.md) | With a shared `TMPDIR`, a launch removes another host's live residuals | loss | new | **fixed**: `test_another_hosts_folder_stays_though_its_lock_looks_free` |
| [a healthy table is written off](bugs/a-healthy-table-is-written-off.md) | A healthy sparse table's residual is written off | loss | new | **fixed**: `a_sparse_table_whose_gradient_falls_a_few_times_loses_no_residual` (since removed) |
| [another hosts drain kills the export](bugs/a-time-limit-cuts-the-export-and-the-job-succeeds.md) | A drain or SIGTERM of any host that is past its `Job` cuts off rank 0's export, and fails the job | loss | caused by a fix | **fixed**: `test_a_drain_while_all_scripts_are_past_their_job_spares_the_other_hosts_scripts` |
| [rank 0 restarts against orders](bugs/rank-0-restarts-against-orders.md) | With `--restarts 0`, rank 0 is started again, and a script that clears its folder loses its checkpoints | loss | caused by a fix | **fixed**: `test_a_rank_0_that_may_not_restart_is_not_started_again_for_its_export` |
| [an undone rollback loses the trials best](bugs/an-undone-rollback-loses-the-best.md) | After a rollback is undone, thinning removes the best checkpoint of the trial that is set aside | loss | new | **fixed**: `test_a_rollback_that_is_undone_has_not_cost_the_trial_its_best` |
| [leavers with no residual miss each other](../bugs/a-cut-off-leaver-ends-the-job.md) | The last leavers all return `True` for a dead job if they need no flush | loss | new | **fixed**: `leave()` raises `RingDead`. `test_the_last_member_is_told_that_the_job_ends_though_the_other_is_written_off`, `test_the_last_members_are_told_that_the_job_ends_though_they_need_no_flush` |
| [a pause during a save](bugs/a-pause-during-a-save-lost-the-residuals.md) | A pause while a periodic save is being written writes off all residuals, aloud | loss | new | **fixed**: `test_a_pause_that_meets_a_periodic_save_loses_no_residual` |
| [a pass with one parameter was taken for discarded](bugs/a-pass-with-one-parameter-was-taken-for-discarded.md) | A pass that used one parameter was taken for discarded | loss | new | **fixed**: `test_a_pass_with_one_parameter_is_discarded_only_if_it_is_cleared` |
| [K7](bugs/a-restarted-shell-enters-its-second-job.md) | Outside `ringsum run`, a restarted shell's first command enters the job of its second, and both get wrong sums | wrong | known | **fixed**: A second job of one name is refused in the first run. `test_a_second_job_of_one_name_is_refused_with_no_fault_however_it_is_written`, `test_a_restart_does_not_enter_the_second_of_two_jobs_that_have_their_own_names` |
| [K10](../bugs/a-spikes-error-returns-under-join.md) | Under `join`, a later step takes a spike's error, which can be as large as the spike | wrong | known | **fixed**: No later step takes a spike's error, also in the first step or of any length; only a flush that the caller asks for delivers it. `test_under_join_a_spike_in_the_first_step_spoils_no_later_step`, `test_no_step_takes_the_error_of_a_larger_one_or_more_bytes` |
| [K11](../bugs/a-spikes-error-returns-under-join.md) | A worker that is killed just after a spike brings back a second bad step | wrong | known | **fixed**: A returning worker's debt is repaid within each step's bound. `test_a_worker_that_was_away_after_a_rise_brings_no_noisy_step` |
| [K12](bugs/a-resume-trains-on-changed-files.md) | A resume trains on changed files, and an evaluation scores only each rank's part | wrong | known | **fixed**; stock for a file that changes under the same id with no version=: All ids are compared, evaluations' too, and a stream's shard must have min_items. `test_one_changed_id_is_refused`, `test_a_ranks_part_is_refused_before_any_step_whatever_its_items_are`, `test_a_stream_that_keeps_its_ranks_part_fails_at_its_first_shards_end` |
| [K19](bugs/own-shards-resume-inexactly-on-other-workers.md) | A rank's own shards miss or repeat samples after a resume on another number of workers, with a warning | wrong | known | **fixed**: Refused; an exact resume of a stream on other workers is impossible. `test_a_ranks_own_sampler_is_refused_inside_an_epoch_on_fewer_workers` |
| [K20](bugs/running-statistics-saw-repeats.md) | With one pass over a short step's batches, running statistics see repeats | wrong | known | **fixed**: No repeat is given. `test_running_statistics_have_no_repeat_if_batches_are_read_ahead` |
| [accelerate resume reopens a finished epoch](bugs/accelerates-resume-reopened-a-finished-epoch.md) | Accelerate's resume reopens an epoch that `break` had ended | wrong | known | **fixed**: end_epoch() says so; a script that lacks it is refused as its next epoch begins. `test_a_kill_after_a_break_and_its_save_does_not_reopen_the_epoch` |
| [a dataset that grows is an epoch late](bugs/a-growing-dataset-is-an-epoch-late.md) | A dataset that a task grows is an epoch late, and its checkpoint does not resume | wrong | known | **fixed**: A listed stream's next epoch waits for the tasks. `test_a_streams_epoch_lacks_the_shards_that_the_last_ones_tasks_removed` |
| [a resume overwrites a scripts constant](bugs/a-load-overwrote-a-scripts-constant.md) | A resume overwrites a constant that an object's state names | wrong | known | **fixed**: An object whose load assigns says `InPlace` or `ByValue`, so no checkpoint need say. `test_an_object_whose_load_replaces_a_tensor_is_refused_until_it_says_what_it_means`, `test_a_constant_that_an_objects_state_names_is_not_overwritten` |
| [a cached good batch hides an outage](bugs/a-cache-hides-an-outage.md) | A dataset's cache hides an outage, and good batches are dropped, aloud | wrong | new | **fixed**: Nothing is dropped for an exception that the script has not named. `test_an_outage_costs_none_of_an_epochs_last_shards_though_a_cache_has_the_rest`, `test_a_corrupt_file_that_the_script_has_not_named_fails_the_job_and_is_not_dropped` |
| [skip batches misses the bad batch](bugs/a-rollbacks-skip-misses-batches.md) | With a late worker, `rollback --skip-batches` skips other batches | wrong | new | **fixed**: A stream refuses a count, and leaves out named shards. `test_a_streams_rollback_refuses_a_count_and_leaves_out_named_shards_at_any_size` |
| [an old jobs schedule overruns after the upgrade](bugs/an-old-jobs-schedule-overran.md) | A job of 0.1.0 whose faults added steps overruns its schedule | wrong | new | **fixed**: Refused in a warm-up too. `test_a_schedule_that_would_overrun_is_refused_in_its_warm_up_too` |
| [lightning 2 4 resumes otherwise](bugs/lightning-2-4-resumes-otherwise-than-an-unbroken-run.md) | Lightning 2.4 resumed otherwise than an unbroken run | wrong | new | **fixed**: A fit that saves inside epochs is refused on 2.4 unless resume_in_epoch=False. `test_lightning_2_4_refuses_to_keep_a_place_inside_an_epoch` |
| [report error when gradients cancel](bugs/the-reported-error-hides-a-runaway.md) | `report.error` is far off if the workers' gradients nearly cancel | wrong | caused by a fix | **fixed**: Members' errors are independent, so it is true within 20% (up to max(16, sqrt(values)/4), a lower bound beyond), and the log says so. `test_the_reported_error_is_true_if_each_worker_keeps_a_large_part_that_cancels` |
| [a load cuts off an objects tensor](bugs/a-load-overwrote-a-scripts-constant.md) | A load cuts an object's tensor off from others that hold it | wrong | caused by a fix | **fixed**: The first copy fills an `InPlace` object, and refuses an undeclared one whose tensor differs. `test_a_tensor_that_an_object_shares_stays_shared`, `test_the_first_copy_asks_what_an_object_means_only_if_its_tensor_differs` |
| [lightning overrides the scripts set epoch](bugs/lightning-overrode-the-scripts-set-epoch.md) | Lightning overrode the script's `set_epoch` | wrong | caused by a fix | **fixed**: ringsum calls set_epoch only with tell_epoch=True. `test_lightning_asks_for_a_missing_choice_in_the_first_run` |
| [accelerate resume mistakes the stage](bugs/accelerates-resume-mistook-the-stage.md) | Accelerate's resume gave a second stage's place to the first | wrong | new | **fixed**: Stages have names. `test_accelerate_goes_on_from_every_checkpoint_as_the_unbroken_run_did`, `a_stage_that_is_lengthened_to_the_firsts` |
| [accelerate resume restarts a zipped loader](bugs/accelerates-resume-restarts-a-zipped-loader.md) | Accelerate's resume restarts a second loader that is zipped with the first | wrong | new | **fixed**: Refused in the first run, with the edit. `test_accelerate_refuses_a_loop_that_it_could_not_resume_in_the_first_run` |
| [accelerate resume loses a prefetched batch](bugs/accelerates-resume-loses-a-prefetched-batch.md) | Accelerate's resume loses the batch that a script's prefetcher holds | wrong | new | **fixed**: Refused in the first run, with the edit. `test_accelerate_refuses_a_loop_that_it_could_not_resume_in_the_first_run` |
| [shared tensors (replaced)](bugs/a-load-cut-off-a-view.md) | A load cuts off a tensor that the script replaces for its object and another holder together | wrong | caused by a fix | **fixed**: Replacing an `InPlace` object's tensor is refused with no fault. `test_a_job_refuses_a_replaced_tensor_without_any_fault` |
| [accepted schedules](bugs/other-schedulers-kept-the-old-rate.md) | An accepted change of schedulers, or of a `LambdaLR`'s function, keeps the old rate, which can be 0 | wrong | new | **fixed**; stock for a LambdaLR's function: A changed scheduler is refused. A new function applies from the scheduler's next step, as in PyTorch. `test_a_changed_scheduler_is_refused_at_once_with_no_offer_to_accept_it`, `test_a_change_to_code_gives_the_rates_of_a_resume_in_plain_pytorch` |
| [unseen changes (sample)](bugs/accepted-items-kept-the-epochs-place.md) | Accepted items do not start the epoch again, so some count twice and some never | wrong | new | **fixed**: Accepted ids start the epoch again, once. `test_accepted_items_start_the_epoch_again_once_though_the_accept_stands` |
| [a lockstep restart founds the next job](bugs/a-lockstep-restart-founds-the-next-job.md) | A worker that is restarted alone between two lockstep jobs sums its first with the others' second | wrong | new | **fixed**: A second job of one name is refused in the first run. `test_a_second_job_of_one_name_is_refused_with_no_fault_however_it_is_written`, `test_a_restart_does_not_enter_the_second_of_two_jobs_that_have_their_own_names` |
| [tasks in turns of 25 steps](bugs/long-turns-are-not-widened.md) | Unequal tasks that take turns of 25 steps cost the smaller 1.5% of its loss | wrong | new | **fixed**: From the first step on. `test_no_step_takes_the_error_of_a_larger_one_or_more_bytes` |
| buckets sorted in pools | Length buckets that are sorted, up or down, in pools of 60 steps cost about 1% of the loss | wrong | new | **fixed**: The same. `test_no_step_takes_the_error_of_a_larger_one_or_more_bytes` |
| [different commands still mix](bugs/different-commands-still-mix.md) | A restart enters a shell's second job if the script spawns, changes its folder or is run twice | wrong | new | **fixed**: A second job of one name is refused in the first run. `test_a_second_job_of_one_name_is_refused_with_no_fault_however_it_is_written`, `test_a_restart_does_not_enter_the_second_of_two_jobs_that_have_their_own_names` |
| [a second command enters the first job](bugs/a-second-command-enters-the-first-job.md) | With no fault, a shell's second command sums in the job that its first has left | wrong | new | **fixed**: A worker that has left, or dropped its ring, is refused. `test_a_shells_second_command_does_not_enter_the_job_that_its_first_has_left` |
| [abstainers run the steps away](../bugs/steps-with-no-member-run-away.md) | Under a short `straggler_wait`, abstainers have the only worker with a gradient skipped in every step | wrong | new | **fixed**: A step with no gradient waits for the late. `test_abstainers_make_no_step_while_the_only_gradient_is_late` |
| [accelerate a lengthened stage is skipped](bugs/accelerate-skips-a-lengthened-stage.md) | Accelerate skips a last stage that is lengthened to the first one's epochs | wrong | caused by a fix | **fixed**: Stages have names. `test_accelerate_goes_on_from_every_checkpoint_as_the_unbroken_run_did`, `a_stage_that_is_lengthened_to_the_firsts` |
| [a short step in pairs](bugs/a-short-step-in-pairs.md) | A short step miscounts its batches if a pass takes several, or after Ctrl-C in a run's first step | wrong | caused by a fix | **fixed**: steps() gives only real batches; the flat loop is refused. `test_passes_of_several_batches_count_each_real_one_alike` |
| [a rerun lacks a ranks part](bugs/a-rerun-lacks-a-ranks-part.md) | A job succeeds without what a lost rank was to write after its `Job` | wrong | new | **fixed**: All ranks must run to their end, unless --after leader. `test_a_launch_succeeds_only_if_each_rank_that_it_needs_has_run_what_follows_its_job` |
| [spawned stages mix](bugs/spawned-stages-mix.md) | Outside `ringsum run`, a spawned rank's restart sums its first lockstep job with the others' second | wrong | new | **fixed**: A second job of one name is refused in the first run. `test_a_second_job_of_one_name_is_refused_with_no_fault_however_it_is_written`, `test_a_restart_does_not_enter_the_second_of_two_jobs_that_have_their_own_names` |
| [the sample cuts a streaming cache](bugs/the-sample-cuts-a-streaming-cache.md) | Sampling cuts short the cache that an evaluation's `Stream` fills as it yields, so every score is of a few items | wrong | caused by a fix | **fixed**: There is no sample. `test_a_job_without_faults_reads_each_item_once_and_each_shard_to_its_end` |
| [a restart spoils the majoritys check](bugs/a-copy-spoils-the-majoritys-check.md) | After a restart or with `same_start`, joiners accuse healthy members, and can take a minority's flipped bit | wrong | caused by a fix | **fixed**: A joiner never takes one member's word for a header. `test_a_joiner_takes_nothing_from_two_that_differ_though_one_has_yet_to_discard` |
| [a finished jobs rerun fails](bugs/a-finished-jobs-rerun-fails.md) | The rerun for an export has fewer workers, so a finished job is refused or trains on | wrong | caused by a fix | **fixed**: It stays finished under another WORLD_SIZE (for final checkpoints written from now on). `test_an_ended_job_is_not_resumed_with_another_world_size_unless_that_is_accepted` |
| [a load unties the best state from its optimizer](bugs/a-load-unties-the-best-state-from-its-optimizer.md) | A load untied a script's best state from its optimizer | wrong | new | **fixed**: The sharing is refused when it arises. `test_a_best_state_that_is_not_copied_is_refused_in_that_step`, `test_an_object_that_gives_new_views_of_its_optimizers_tensors_is_refused` |
| [an overflow drops earlier passes](bugs/a-scaler-missed-an-overflow.md) | After one optimizer's overflow, another that accumulates is applied without its earlier passes | wrong | new | **fixed**: Refused in the first turn without an overflow. `test_passes_that_span_another_optimizers_step_are_refused_under_a_scaler` |
| [an export loses the layers versions](bugs/an-export-loses-the-layers-versions.md) | An export or `load_checkpoint` lacks the layers' versions, so some load it as an old state | wrong | new | **fixed**: Versions are part of any `state_dict` in the state. `test_a_copy_of_a_state_dict_keeps_the_layers_versions` |
| [a look at a batch failed every restart](bugs/a-look-at-a-batch-failed-every-restart.md) | Under Accelerate, a look at a batch makes a resume from an epoch's last step fail, or train that epoch again | wrong | new | **fixed**: Refused in the first run, with the edit. `test_accelerate_refuses_a_loop_that_it_could_not_resume_in_the_first_run` |
| [a copy into a swapped in average](bugs/a-copy-into-a-swapped-in-average.md) | A worker that takes a copy while its average is swapped in mixes it with the weights | wrong | new | **fixed**: Refused, on the donor and on the taker. `test_an_average_that_is_left_swapped_in_is_refused` |
| [a resume trains on the line of a look](bugs/a-look-at-a-batch-failed-every-restart.md) | Under Accelerate, a resume from an epoch's last step repeats that epoch, with a warning, if it trains on a line that had only looked | wrong | caused by a fix | **fixed**: Refused in the first run, with the edit. `test_accelerate_refuses_a_loop_that_it_could_not_resume_in_the_first_run` |
| [a kept parameter comes back as a tensor](bugs/a-kept-parameter-comes-back-as-a-tensor.md) | A parameter that is appended to a list in a `Job`'s state is described differently after a copy | wrong | new | **fixed**: Refused. `test_a_list_that_gains_the_models_own_tensors_is_refused` |
| [lightning sigterm saves half an update](bugs/lightnings-sigterm-saved-half-an-update.md) | With `save_on_exception`, SIGTERM makes Lightning save half an update | wrong | known | **fixed**: `test_lightning_ends_an_update_in_which_its_loaders_processes_are_signalled_too`, `test_ranks_that_stop_together_save_their_last_whole_update` |
| [bursts of a few large steps](bugs/bursts-of-a-few-large-steps.md) | Under `join`, recurring bursts of a few large steps give later steps a large error | wrong | caused by a fix | **fixed**: `bursts_that_keep_coming_spoil_no_step_between_them` (since removed), `bursts_too_large_for_8_bits_spoil_no_step_between_them` (since removed), `test_under_join_huge_bursts_spoil_no_step_between_them` (since removed). A burst of over 16 steps is K10 |
| [a rise in a widened tensor](bugs/a-rise-in-a-widened-tensor.md) | Under `join`, a middling rise in a widened tensor spoils a later step | wrong | caused by a fix | **fixed**: `a_middling_rise_among_uneven_steps_spoils_no_later_step` (since removed). A larger one is followed by one noisy flush, as any mild spike is |
| [shared tensors (aliased)](bugs/a-load-unties-an-objects-tensors.md) | A resume unties one tensor that an object's state has under two keys | wrong | new | **fixed**: `test_an_object_goes_on_after_a_load_as_if_unbroken`, cases `Tied` and `TiedLater` |
| [an accepted mix replays an endless stream](bugs/accepted-data-replayed-an-endless-stream.md) | New shares of a mix make its endless streams repeat all their seeds | wrong | new | **fixed**: `test_new_shares_of_a_mix_give_an_endless_stream_no_seed_again` |
| [a shared tensor that comes back](bugs/a-shared-tensor-that-comes-back.md) | A resume cuts off a shared tensor that an object has put aside and taken back | wrong | caused by a fix | **fixed**: `test_an_object_goes_on_after_a_load_as_if_unbroken`, case `PutAside` |
| [a numpy constant is overwritten](bugs/a-numpy-constant-is-overwritten.md) | A resume overwrites a constant array that the state names through `torch.from_numpy` | wrong | new | **fixed**: `test_an_object_goes_on_after_a_load_as_if_unbroken`, case `StagedArrays` |
| [heirs replay a step with no member](../bugs/a-cut-off-leaver-ends-the-job.md) | Two last leavers commit one empty step, which gives NaN to a returning script that divides by its sums | wrong | caused by a fix | **fixed**: `test_the_last_members_stay_until_those_that_they_went_on_without_are_back` |
| [a lost rank 0 exports nothing](bugs/a-lost-rank-0-exports-nothing.md) | A `Job` that has lost rank 0 for good succeeds, and its script's export never runs | wrong | new | **fixed**: `test_a_job_that_loses_a_host_in_training_succeeds_unless_that_had_rank_0` (since removed), `test_a_job_that_may_not_restart_does_not_succeed_without_rank_0s_export` |
| [a next stage enters the last](bugs/a-next-stage-enters-the-last.md) | Two stages under one `--launch` mix after a kill, if hosts have arguments of their own | wrong | new | **fixed**: `test_a_hosts_next_stage_takes_no_seat_in_the_one_that_it_was_killed_or_drained_in` |
| [a discarded step returns through a restarted worker](bugs/a-discarded-step-returns-through-a-restart.md) | A discarded step returns through a restarted worker | wrong | known | **fixed**: `test_a_discard_holds_for_a_restart_that_is_back_before_the_others_decide`, `test_a_discard_holds_if_that_restart_dies_as_soon_as_it_has_contributed` |
| [changing gradients run away](bugs/changing-gradients-run-away.md) | The error of rare or waking rows and columns runs away | wrong | known | **fixed**: `drawn_gradients_that_change_keep_their_error_bounded_and_lose_no_residual` (since removed), `a_rare_row_of_one_worker_puts_no_magnified_error_on_a_dense_column` |
| [an accepted rate is not the rate](bugs/an-accepted-rate-is-not-the-rate.md) | An accepted rate is scaled, after `start_from` or a change of scheduler | wrong | new | **fixed**: `test_an_accepted_rate_replaces_the_one_that_start_from_had_loaded` |
| [unnamed jobs share a name](bugs/two-mpich-launches-sum-together.md) | Two jobs that are numbered by hand and have no name can mix, as `default` | wrong | new | **fixed**: They must give RINGSUM_JOB. `test_a_job_needs_a_name_unless_all_its_workers_get_one_of_its_own` |
| [cancelling gradients in lockstep](bugs/a-reset-link-changes-a-widened-jobs-bits.md) | In lockstep, gradients that cancel between workers keep a large error, and get no more bits | wrong | new | **fixed**: `test_gradients_that_cancel_get_more_bits_in_lockstep` (since removed) |
| [a load that zeroes first](bugs/a-load-that-zeroes-first.md) | A `load_state_dict` that first zeroes its tensors is handed those same tensors, and loses the saved values | wrong | new | **fixed**: `test_an_object_goes_on_after_a_load_as_if_unbroken` |
| [the report follows the wrong branch](bugs/the-report-miscounts-after-an-undone-rollback.md) | After two rollbacks, the report counts an abandoned run's steps as kept | wrong | new | **fixed**: `test_a_rollback_to_the_older_of_two_checkpoints_of_a_step_loses_the_newer_run` |
| a kill cuts the export | If the exporter's host is killed just as its `Job` ends, the job succeeds with half a file | wrong | new | **fixed**: `test_a_job_that_loses_a_host_in_training_succeeds_unless_that_had_rank_0` (since removed) ([account](bugs/a-kill-cuts-the-export.md)) |
| [shared tensors (detached)](bugs/a-load-cut-off-a-view.md) | A resume cuts an object's tensor off from other holders, if `state_dict` gives it detached, bare or as an array | wrong | caused by a fix | **fixed**: `test_a_shared_tensor_is_filled_however_its_object_gives_it` |
| [swapped tensors](bugs/a-load-made-swapped-tensors-alike.md) | An object that swaps two tensors, and loads by copying, resumes with both alike | wrong | caused by a fix | **fixed**: `test_an_object_goes_on_after_a_load_as_if_unbroken` |
| [a sample before a reads own loader](bugs/an-evaluation-scores-each-ranks-part.md) | An evaluation's sample opens a file whose offset the forks of a `read`'s own `DataLoader` then share | wrong | caused by a fix | **fixed**: `test_an_evaluations_sample_opens_nothing_that_a_streams_own_loader_would_inherit` (since removed) |
| [an outage spoils a launchs first evaluation](bugs/an-outage-spoils-a-first-evaluation.md) | An outage drops batches of a launch's first evaluation | wrong | known | **fixed**: `test_an_outage_in_a_launchs_first_evaluation_costs_none_of_its_batches`, `test_an_outage_from_the_launch_to_the_first_evaluation_costs_none_of_its_batches` |
| [an export is cut after an earlier loss](bugs/an-export-is-cut-after-an-earlier-loss.md) | Once a host was lost and its seat is empty, SIGTERM cuts off an export, and the job succeeds | wrong | new | **fixed**: `test_an_export_that_is_cut_off_after_an_earlier_loss_is_left_to_the_resume` (since removed) |
| [an overflow is missed](bugs/a-scaler-missed-an-overflow.md) | A scaler can miss an overflow: in a parameter of no optimizer, or after `nan_to_num` on a device's bucket views | wrong | new | **fixed**: `test_an_early_overflow_in_a_parameter_of_no_optimizer_skips_the_whole_step`, `a_scaler_does_not_apply_zeros_that_stand_for_an_overflow` |
| an evaluation without loaders is read in a fork | Sampling an evaluation in a fork moves its open file's offset, so it scores other items' bytes | wrong | caused by a fix | **fixed**: `test_an_evaluation_without_loaders_keeps_its_open_file_to_itself` |
| a signal to all processes (file) | SIGTERM to every process kills a loader's decoder that writes a file, and half an item is trained on | wrong | caused by a fix | **fixed**: `test_a_signal_to_a_loader_and_its_decoder_cuts_no_item_short` |
| [K15](bugs/two-mpich-launches-sum-together.md) | Two launches by MPICH's `mpiexec` sum each other's gradients | wrong | known | **fixed**: `test_a_launch_by_mpich_needs_a_name` |
| [K16](bugs/an-accepted-period-keeps-the-old-ones-place.md) | An accepted new `T_0` gives other rates than a new run's | wrong | known | **fixed**: `test_an_accepted_schedule_has_the_rates_of_a_new_run` |
| [K17](bugs/a-resolved-url-of-any-scheme.md) | A resolved URL of an unlisted scheme becomes a local folder of checkpoints | wrong | known | **fixed**: `test_a_url_is_refused_and_the_job_goes_on` |
| [K18](bugs/a-deadly-batch-takes-good-ones-with-it.md) | A batch that kills its worker takes good batches with it | wrong | known | **fixed**: `test_a_deadly_batch_takes_none_of_its_workers_other_batches_with_it` |
| [K22](bugs/compare-reports-a-false-gap.md) | `ringsum compare` gives a gap for runs that trained nothing, and the status counts unused tensors as compressed | wrong | known | **fixed**: `test_a_run_that_trained_nothing_gives_no_figure`, `test_the_status_counts_only_the_tensors_that_were_added_and_says_how_many_are_widened` (since removed) |
| [K97](bugs/a-restart-without-state-counts-with-its-first-weights.md) | A restarted worker of `join` with no `state` counts with its first weights | wrong | known | **fixed**: `tests/core/test_restart_without_state.py` |
| [a drill passes a score that differs](bugs/a-drill-passes-a-score-that-differs.md) | A drill misses a score that differs, if its name is logged twice in a step | wrong | known | **fixed**: `test_a_value_that_differs_is_found_though_its_name_is_logged_again_in_that_step` |
| [a time limit cuts the export and slurm says completed](bugs/a-time-limit-cuts-the-export-and-the-job-succeeds.md) | A time limit cuts the export off, and Slurm says that the job has completed | wrong | known | **fixed**: `test_a_job_succeeds_only_once_its_export_is_whole` |
| [compare reads the progress bar](bugs/compare-reads-the-progress-bar.md) | `ringsum compare` takes the progress bar's loss for the validation's | wrong | known | **fixed**: `test_it_reads_the_loss_that_the_script_printed_last` |
| [status says stepping while no step is made](bugs/status-says-stepping-while-no-step-is-made.md) | The status says STEPPING while no step is made | wrong | known | **fixed**: `test_rounds_that_sum_nothing_are_not_taken_for_steps` |
| [the report miscounts after an undone rollback](bugs/the-report-miscounts-after-an-undone-rollback.md) | The report miscounts kept steps after an undone rollback | wrong | known | **fixed**: `test_only_the_branch_that_was_left_is_lost_when_a_rollback_is_undone`. A rollback to the older of two checkpoints of one step has its own row |
| [a host of an ended launch sums in the next](bugs/a-host-of-an-ended-launch-sums-in-the-next.md) | A rebooted host runs an ended launch's command inside the next launch | wrong | known | **fixed**: `test_a_host_that_repeats_an_ended_launch_takes_no_seat_in_the_next` |
| [a launch succeeds without running](bugs/a-launch-succeeds-without-running.md) | A launch that overlaps another exits with 0, and never runs | wrong | known | **fixed**: `test_a_launch_that_overlaps_another_runs_after_it` |
| [accelerates own epoch count repeats an old epoch](bugs/a-scripts-own-epoch-count-repeated-an-epoch.md) | A loop over `range(loader.epoch, n)` repeats the epoch of a checkpoint of 0.1.0 | wrong | known | **fixed**: `test_a_checkpoint_of_an_earlier_release_ends_its_epoch_in_that_order`, case `0.1.0-accelerate-plain` |
| [an old accelerate checkpoint repeats samples](bugs/an-old-checkpoint-resumed-in-another-order.md) | Accelerate resumes a checkpoint of 0.1.0 in another order | wrong | known | **fixed**: `test_a_checkpoint_of_an_earlier_release_ends_its_epoch_in_that_order`, case `0.1.0-accelerate-generator` |
| [an old trainer checkpoint restarts its stream](bugs/trainer-restarted-a-streams-second-pass.md) | Trainer's resume restarts a stream's second pass | wrong | known | **fixed**: `test_a_checkpoint_of_an_earlier_release_ends_its_epoch_in_that_order`, case `0.1.0-transformers-stream` |
| [lightning no longer tells a stream its epoch](bugs/lightning-no-longer-told-a-stream-its-epoch.md) | Under Lightning, nobody tells a stream its epoch | wrong | known | **fixed**: `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `lightning stream two loaders accumulation saving` |
| [accelerate dispatched resume repeats batches](bugs/a-dispatched-loaders-resume-repeated-batches.md) | With `dispatch_batches`, a resume repeats batches | wrong | known | **fixed**: `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `accelerate generator dispatch_batches` |
| [accelerate resume reshuffles the epoch](bugs/accelerates-resume-reshuffled-the-epoch.md) | Accelerate's resume reshuffles the epoch | wrong | known | **fixed**: `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `accelerate persistent` |
| [accelerate second pass moves the saved place](bugs/a-look-at-the-data-moved-accelerates-place.md) | A look at the training data moves Accelerate's saved place | wrong | known | **fixed**: `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `accelerate plain scores` |
| [lightning resume misplaces the shorter loader](bugs/lightnings-resume-misplaced-the-shorter-loader.md) | Lightning's resume misplaces the shorter of two loaders | wrong | known | **fixed**: `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `lightning plain two loaders accumulation saving` |
| [speechbrain applies a step that ddp skips](bugs/the-hook-made-up-infinite-gradients.md) | After a NaN, SpeechBrain applies a step that it skips under DDP | wrong | known | **fixed**: `test_a_recipe_skips_all_modules_steps_as_under_ddp_if_one_has_a_nan` |
| [trainer pause forgets an early stop](bugs/trainers-pause-forgot-an-early-stop.md) | Trainer's pause forgets an early stop | wrong | known | **fixed**: `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `transformers plain save_strategy save_steps eval_strategy eval_steps stops early` |
| [trainer pause reshuffles the epoch](bugs/trainers-pause-reshuffled-the-epoch.md) | Trainer's pause reshuffles an epoch that is grouped by length | wrong | known | **fixed**: `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `transformers grouped` |
| [a batch of weight zero loses its gradient](bugs/a-step-of-no-weight-is-left-out.md) | A batch of weight 0 loses its gradient | wrong | known | **fixed**: `test_batches_of_no_weight_count_even_in_a_step_that_has_no_others` |
| [a longer cosine after a warmup stays at zero](bugs/a-longer-cosine-after-a-warm-up-stays-at-zero.md) | An accepted longer cosine after a warm-up stays at rate 0 | wrong | known | **fixed**: It is refused: `test_a_change_whose_rates_cannot_be_told_is_refused_before_any_step` |
| [a resume cuts off the scripts param groups](bugs/a-load-replaced-param-groups.md) | A resume replaces the `param_groups` that the script holds | wrong | known | **fixed**: `test_what_a_script_names_of_its_optimizer_stays_the_optimizers` |
| [a scripts own scheduler undoes an accepted rate](bugs/a-scripts-own-scheduler-undoes-an-accepted-rate.md) | A script's own scheduler undoes an accepted rate | wrong | known | **fixed**: It is refused: `test_a_change_whose_rates_cannot_be_told_is_refused_before_any_step` |
| [a stream skips epoch tasks](bugs/a-stream-skips-its-epochs-tasks.md) | A stream with few shards skips some epochs' tasks | wrong | known | **fixed**: `test_each_epoch_has_its_tasks_though_a_stream_ends_several_in_one_step` |
| [an accepted freeze undoes an unfreezing](bugs/an-accepted-freeze-undoes-an-unfreezing.md) | An accepted freeze undoes a task's unfreezing | wrong | known | **fixed**: `test_an_accepted_freeze_leaves_thawed_what_a_task_has_thawed` |
| [an optimizer in the state trains nothing](bugs/an-optimizer-in-the-state-trains-nothing.md) | An optimizer in `state=` trains nothing | wrong | known | **fixed**: It is refused: `test_a_loss_that_uses_what_only_an_optimizer_in_the_state_has_is_refused` |
| [a task after a forward pass misses sharded weights](bugs/a-task-changes-gathered-copies.md) | Under `fully_shard`, a task after a forward pass changes only gathered copies | wrong | known | **fixed**: `test_a_task_changes_the_sharded_weights_after_a_forward_pass` |
| [a weight holds for only the first micro batch](bugs/a-weight-held-for-one-pass.md) | `weigh()` holds only for the first of a step's summed passes | wrong | known | **fixed**: `test_a_weight_holds_for_all_the_passes_of_its_step_and_no_longer` |
| [named workers start from another ranks weights](bugs/named-workers-start-from-another-ranks-weights.md) | Named workers start from another rank's weights | wrong | known | **fixed**: `tests/core/test_rank_zero.py` |
| [the hook turns one nan into a gradient for every weight](bugs/the-hook-made-up-infinite-gradients.md) | The hook turns one NaN into an infinite gradient for every weight | wrong | known | **fixed**: `test_under_the_hook[a_nan_leaves_the_gradients_that_ddp_would-cpu]` |
| [wrapping overwrites buffers that are to stay local](bugs/the-first-copy-took-the-wrong-buffers.md) | Wrapping overwrites buffers despite `broadcast_buffers=False` | wrong | known | **fixed**: `test_buffers_start_as_rank_0s_only_if_they_are_broadcast` |
| [accumulating without no sync compounds the error](bugs/summed-passes-were-compressed-again.md) | Accumulating without `no_sync()` compresses earlier passes again | wrong | known | **fixed**: `test_the_error_of_compression_does_not_grow_with_the_passes` |
| [a replicas processes keep their own teacher](bugs/a-replicas-processes-kept-their-own-teacher.md) | A replica's processes each keep their own `also=` | wrong | known | **fixed**: `test_in_a_replica[all_processes_start_from_rank_0s_tracked_objects_and_settings zero]` |
| [sharded processes are never compared](bugs/sharded-processes-were-never-compared.md) | A sharded replica's processes are never compared | wrong | known | **fixed**: `test_in_a_replica[the_processes_of_a_replica_are_compared zero rate]` |
| [a rollback makes an old checkpoint the best](bugs/a-rollback-makes-an-old-checkpoint-the-best.md) | A rollback makes an old checkpoint the best | wrong | known | **fixed**: `test_after_a_rollback_no_older_checkpoint_inherits_a_thinned_ones_tag` |
| [a table with a dense column drowns in noise](bugs/a-dense-column-drowns-a-table.md) | A sparse table with one dense column drowns in noise | wrong | known | **fixed**: `what_they_have_learned_never_makes_a_step_much_worse` (since removed) |
| [columns that wake up swamp the sums](bugs/columns-that-wake-swamp-the-sums.md) | Columns that wake up swamp the sums | wrong | known | **fixed**: `what_they_have_learned_never_makes_a_step_much_worse` (since removed) |
| [clipping misses the error of a larger task](bugs/a-larger-task-drowns-a-smaller.md) | A clipped large task's error swamps a small task | wrong | known | **fixed**: `uneven_steps_have_no_more_error_than_steady_ones_and_cost_bits_only_while_they_last` (since removed) |
| [length buckets and clipping cost accuracy](bugs/length-buckets-cost-accuracy.md) | Length buckets with clipping cost 1.4 to 1.8% of the loss | wrong | known | **fixed**: `uneven_steps_have_no_more_error_than_steady_ones_and_cost_bits_only_while_they_last` (since removed) |
| [turns that share weights get each others error](bugs/optimizers-get-each-others-error.md) | Optimizers that share weights get each other's error | wrong | known | **fixed**: `test_a_parameter_of_two_optimizers_gets_8_bits_unless_the_script_has_chosen` (since removed) |
| [lightning resume skips before set epoch](bugs/lightning-resumed-before-the-epoch-was-told.md) | Lightning resumes in the first epoch's order, if a hook tells the sampler its epoch | wrong | new | **fixed**: `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `lightning processes reload_dataloaders_every_n_epochs` |
| [lightning setup turns resume in epoch off](bugs/counting-steps-in-setup-lost-lightnings-place.md) | Counting steps in `setup()` loses Lightning's place in the epoch | wrong | new | **fixed**: `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `lightning plain counts steps saving` |
| [lightning resume reshuffles a random sampler](bugs/lightnings-resume-reshuffled-a-random-sampler.md) | Lightning's resume reshuffles a random sampler | wrong | new | **fixed**: `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `lightning subset saving` |
| [accelerate stateful loader cuts the next epoch](bugs/a-stateful-loader-cut-accelerates-next-epoch.md) | After a resume, a stateful loader cuts Accelerate's next epoch short | wrong | new | **fixed**: `test_accelerates_stateful_loader_leaves_out_the_batches_of_one_epoch_alone` |
| [trainer lengths ignores the scripts sampler](bugs/trainers-lengths-ignored-the-scripts-sampler.md) | Trainer's `lengths=` drops the script's sampler | wrong | new | **fixed**: `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `trainer_refuses_lengths_with_a_sampler_of_the_scripts` |
| [lightning second resume drops a streams epoch](bugs/a-second-resume-dropped-a-streams-epoch.md) | Lightning's second resume drops the rest of a stream's epoch | wrong | new | **fixed**: `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `lightning stream saving` |
| [lightning exception in the last batch resumes at the first](bugs/an-error-in-the-last-batch-restarted-the-epoch.md) | After an error in an epoch's last batch, Lightning resumes at its first | wrong | new | **fixed**: `test_lightning_makes_the_last_step_of_an_epoch_again_after_an_error_in_it` |
| [accelerate resume with another batch size](bugs/accelerates-resume-ignored-a-new-batch-size.md) | Accelerate's resume with another batch size repeats samples | wrong | new | **fixed**: `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `accelerate_resumes_at_its_sample_with_another_batch_size` |
| [one sick worker gives its own second opinion](bugs/a-sick-worker-is-its-own-second-opinion.md) | A worker that lacks the data confirms its own failure, and good batches are dropped | wrong | new | **fixed**: `test_a_worker_that_lacks_half_of_the_files_is_no_second_opinion_on_them` |
| [recomputation adds twice](bugs/a-recomputed-block-adds-twice.md) | `job.add` in a checkpointed block adds twice | wrong | new | **fixed**: `test_what_a_checkpointed_block_adds_counts_once` |
| [a late worker returns with a wrong state](bugs/a-late-worker-returns-with-a-wrong-state.md) | A late worker whose state is damaged returns from `job.run` with it | wrong | new | **fixed**: `test_a_worker_that_replays_the_jobs_end_on_a_wrong_state_returns_with_the_checkpoints` |
| [a buffer that starts large loses its new value](bugs/a-large-start-swallows-a-buffers-value.md) | A buffer that starts very large loses its new value | wrong | new | **fixed**: It is refused: `test_a_buffer_whose_start_would_swallow_its_new_value_is_refused` |
| [skip batches in a mix skips other batches](bugs/a-rollbacks-skip-misses-batches.md) | In a mix, `rollback --skip-batches` skips other batches | wrong | new | **fixed**: `test_a_rollback_passes_over_the_very_batches_that_had_followed_its_step` (since removed) |
| [an old checkpoint with a laggard repeats samples](bugs/an-old-state-with-a-laggard-repeated-samples.md) | A `Loader`'s state of 0.1.0 with a late worker repeats samples | wrong | new | **fixed**: `test_each_lane_goes_on_from_its_own_place_also_after_a_second_resume` |
| [undoing a rollback (skip)](bugs/a-second-rollback-keeps-the-skip.md) | A second rollback keeps the first one's skip | wrong | new | **fixed**: `test_a_second_rollback_to_a_step_undoes_the_first_ones_skip` |
| [a drill passes a tensor score that differs](bugs/a-drill-passes-a-tensor-that-differs.md) | A drill misses a difference inside a large logged tensor | wrong | new | **fixed**: `test_a_difference_in_the_middle_of_a_large_logged_tensor_is_found` |
| [racks choose the first weights](bugs/racks-choose-whose-weights-all-start-from.md) | Racks decide whose weights all start from | wrong | new | **fixed**: `tests/core/test_rank_zero.py` |
| [a second srun does not run](bugs/a-second-srun-succeeds-without-running.md) | A second command of one `--launch` exits with 0, and never runs | wrong | new | **fixed**: `test_a_host_that_repeats_an_ended_launch_takes_no_seat_in_the_next[one-one-0]` |
| [synced copies mix](bugs/synced-copies-are-mixed.md) | Two copies of a folder that went on apart, and were synced, are mixed | wrong | new | **fixed**: It is refused: `test_two_copies_that_went_on_apart_and_were_synced_are_not_mixed` |
| [the reported error hides a runaway](bugs/the-reported-error-hides-a-runaway.md) | `report.error` stays small while the error runs away | wrong | new | **fixed**: `test_the_reported_error_is_over_the_true_sum_with_or_without_a_holdback` |
| [zero hides its optimizer](bugs/zero-hides-its-optimizer.md) | ZeRO hides its optimizer's class, so Adafactor gets too few bits | wrong | new | **fixed**: `test_the_width_is_that_of_the_optimizer_inside_zero`, with a stand-in for ZeRO |
| [by duration shuffles](bugs/by-duration-shuffles-an-evaluation.md) | `by_duration` shuffles an evaluation | wrong | new | **fixed**: `test_an_evaluation_by_duration_keeps_the_datasets_order_and_the_limit` |
| [an order refills one list](bugs/an-order-that-refills-one-list.md) | An `order` that refills one list gives its last batch throughout | wrong | new | **fixed**: `test_an_order_may_yield_one_list_that_it_fills_again` |
| [endless sources share seeds](bugs/endless-sources-share-their-seeds.md) | The endless sources of a mix get the same seeds | wrong | new | **fixed**: `test_the_endless_sources_of_a_mix_are_given_different_seeds` |
| [carry sets a buffer again](bugs/a-carried-batch-sets-a-buffer-again.md) | Under `carry`, a buffer that is set once is set again | wrong | new | **fixed**: `carry` is gone, and so are its tests |
| [a load changes a sparse layout](bugs/a-load-changed-a-sparse-layout.md) | A load changes a sparse tensor's layout | wrong | new | **fixed**: `test_a_sparse_tensor_keeps_its_layout` |
| [a later optimizer or scaler](bugs/the-wrapper-missed-a-later-optimizer-or-scaler.md) | The wrapper misses an optimizer that is made later, and a second scaler | wrong | new | **fixed**: `test_an_optimizer_that_is_made_after_wrapping_ends_steps_too` |
| [lightning skips a validation](../bugs/a-kill-in-an-epochs-evaluation-skips-it.md) | Lightning's resume inside an epoch skips a validation that was due | wrong | new | **fixed**: `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `lightning plain val_check_interval saving` |
| [accelerate break then save drops the epochs rest](bugs/accelerates-resume-reopened-a-finished-epoch.md) | A script that breaks, saves and stops loses the rest of Accelerate's epoch | wrong | caused by a fix | **fixed**: `accelerate_keeps_its_batch_if_the_script_breaks_saves_and_stops` |
| [lightning skips twice in a stream that keeps its place](../a-place-in-an-epoch.md) | Lightning skips twice in a stream that keeps its own place | wrong | caused by a fix | **fixed**: `lightning_leaves_a_stream_that_resumes_itself_alone` |
| [a step of weight zero now reaches update](bugs/a-step-of-no-weight-is-left-out.md) | A step with only ignored labels reaches `update` with weight 0 | wrong | caused by a fix | **fixed**: `test_batches_with_neither_loss_nor_weight_make_no_step` |
| [own handler and a decoder lose a shards rest](bugs/a-loaders-children-ignore-sigterm.md) | Under the script's own handler, SIGTERM kills a loader's decoder, and the rest of its shard is lost | wrong | caused by a fix | **fixed**: The fix was undone, and the reproducer passes; no test |
| [sigterm trains on a half decoded item](bugs/a-loaders-children-ignore-sigterm.md) | SIGTERM kills a loader's decoder, and half an item is trained on | wrong | caused by a fix | **fixed**: `test_a_signal_to_a_loader_and_its_decoder_cuts_no_item_short` |
| [an evaluations sample opens the file before the fork](bugs/an-evaluation-scores-each-ranks-part.md) | Sampling an evaluation opens a file that all loader processes then share | wrong | caused by a fix | **fixed**: `test_an_evaluations_sample_opens_no_file_that_loader_processes_would_share` (since removed) |
| [a penalty under checkpointing adds twice](bugs/a-recomputed-block-adds-twice.md) | `job.add` in a checkpointed block adds twice if `loss` calls `autograd.grad` | wrong | new | **fixed**: `test_what_a_checkpointed_block_adds_counts_once` |
| [dataclass output](bugs/summed-passes-were-compressed-again.md) | Under `fully_shard`, `weigh()` holds for one pass if the model returns a dataclass | wrong | new | **fixed**: `a_step_goes_on_through_a_dataclass_and_a_shard_of_zeros` |
| [stages and a missing mount](bugs/a-drain-fails-the-next-stage.md) | A later stage whose mount is missing starts from nothing | wrong | caused by a fix | **fixed**: `test_a_stage_needs_no_folder_only_if_the_restart_was_in_an_earlier_one` |
| [a fused optimizer passes the guard](bugs/an-overflow-blocked-a-save.md) | A fused optimizer passes the guard against overflows, though its scaler found none | wrong | new | **fixed**: `test_no_update_is_made_of_the_gradients_that_stand_for_an_overflow` |
| [a later pass of no weight](bugs/a-weight-held-for-one-pass.md) | A later summed pass with weight 0 on all workers clears the earlier passes | wrong | new | **fixed**: It is refused: `test_a_later_pass_that_has_no_weight_anywhere_is_refused` |
| [kills in order](bugs/kills-in-order-meet-an-epochs-last-batch.md) | Workers that are killed in order take an epoch's last batch with them | wrong | caused by a fix | **fixed**: `test_workers_that_are_killed_in_order_take_no_batch_with_them` |
| [lightning checkpoint of a resumed validation has no order](bugs/a-save-before-a-resumes-first-batch-had-no-order.md) | A checkpoint of Lightning's resumed validation lacks the epoch's order, so a second resume repeats samples | wrong | new | **fixed**: `lightning_keeps_the_order_in_a_save_before_a_resumes_first_batch` |
| [a drained host sums its next stage into this one](bugs/a-host-of-an-ended-launch-sums-in-the-next.md) | With two stages under one `--launch`, a drained host's next command enters the running stage | wrong | new | **fixed**: `test_a_drained_hosts_next_command_takes_no_seat_in_the_launch_that_it_left` |
| [a shell with a rank returns](bugs/a-restarted-shell-enters-its-second-job.md) | As K7, for commands that name their rank, if the shell is killed in the first job | wrong | new | **fixed**: `test_a_lost_worker_with_a_command_of_its_own_does_not_found_the_next_job` (since removed) |
| [a drain cuts the export and the job succeeds](bugs/a-time-limit-cuts-the-export-and-the-job-succeeds.md) | A drain cuts an export off while other scripts still run, and the job succeeds | wrong | new | **fixed**: `test_a_drain_while_all_scripts_are_past_their_job_spares_the_other_hosts_scripts` |
| [a drain skips the next stage](bugs/a-host-of-an-ended-launch-sums-in-the-next.md) | After a drain, the next stage under that `--launch` exits with 0, and never runs | wrong | new | **fixed**: `test_a_drained_hosts_next_command_takes_no_seat_in_the_launch_that_it_left` |
| [a launchs name used again runs nothing](bugs/a-host-of-an-ended-launch-sums-in-the-next.md) | A loop that uses a `--launch` and its command again exits with 0, and runs nothing, where 0.2.0 ran it | wrong | caused by a fix | **fixed**: Its own hosts are refused; a late or rebooted host still gets its code. `test_a_launch_that_its_own_hosts_give_again_says_that_it_ran_nothing` |
| [compare forms (list)](bugs/compare-reads-the-progress-bar.md) | `ringsum compare` takes the first of a printed list of losses | wrong | caused by a fix | **fixed**: `test_it_reads_the_loss_that_the_script_printed_last` |
| [compare forms (gan)](bugs/compare-reads-the-progress-bar.md) | With several losses, `ringsum compare` still reads the progress bar | wrong | new | **fixed**: `test_it_reads_the_loss_that_the_script_printed_last` |
| [a drill passes a dataclass](bugs/a-drill-passes-a-tensor-that-differs.md) | A drill misses a small difference in a tensor inside a logged dataclass | wrong | new | **fixed**: `test_a_difference_in_the_middle_of_a_large_logged_tensor_is_found` |
| [accelerate no grad generator loses the place](bugs/a-generator-without-gradients-lost-accelerates-place.md) | Accelerate's resume repeats the epoch if its batches pass through a generator under `no_grad` | wrong | caused by a fix | **fixed**: `accelerate_keeps_the_place_of_batches_that_are_read_without_gradients` |
| [a discard is lost if its callers are skipped](bugs/a-discard-is-lost-if-its-callers-are-skipped.md) | A discarded step comes back if a leaver or a joiner goes on while the others still judge it | wrong | new | **fixed**: `test_a_leaver_does_not_flush_a_step_that_the_others_have_yet_to_judge`, `test_a_restart_does_not_go_on_alone_from_a_step_that_is_yet_to_be_judged`, `test_a_discard_holds_for_a_late_worker_that_relays_a_newcomers_gradient` |
| [bursts with stale above](bugs/bursts-of-a-few-large-steps.md) | Under the wrappers' tuning, recurring bursts give small steps more error than in 0.2.0 | wrong | caused by a fix | **fixed**: `bursts_that_keep_coming_spoil_no_step_between_them` (since removed) |
| [a signal cuts a join scripts export](bugs/a-signal-cuts-a-join-scripts-export.md) | SIGTERM to one host cuts off what its script does after closing its ring, and the job succeeds | wrong | new | **fixed**: `test_a_job_of_join_does_not_succeed_if_a_signal_cuts_off_what_follows_its_ring` |
| [status shows another ring](bugs/status-shows-another-ring.md) | `status --job` shows a script's second ring in place of the one that was named | wrong | caused by a fix | **fixed**: `test_another_ring_stands_in_for_the_launchers_name_only_if_none_has_that` |
| [a signalled run exits 0](bugs/a-signalled-run-exits-0.md) | A script whose own handler skips its second `Job` after SIGTERM counts as a success | wrong | caused by a fix | **fixed**: `test_scripts_that_quit_with_code_0_on_a_signal_after_a_job_are_requeued` |
| [lightning resume undoes a curriculums step](bugs/lightnings-resume-undid-a-curriculums-step.md) | Lightning's resume undid a curriculum's step | wrong | caused by a fix | **fixed**: `test_lightning_goes_on_from_every_checkpoint_as_the_unbroken_fit_did` (since removed), case `ACurriculum` |
| [lightning reads ahead of a streams own place](bugs/lightning-read-ahead-of-a-streams-own-place.md) | Lightning read ahead of a stream's own place | wrong | caused by a fix | **fixed**: `test_lightning_goes_on_from_every_checkpoint_as_the_unbroken_fit_did` (since removed), case `AStreamWithItsOwnPlace` |
| [lightning resume overwrites a samplers own place](bugs/lightnings-resume-overwrote-a-samplers-own-place.md) | Lightning's resume overwrote a sampler's own place | wrong | caused by a fix | **fixed**: `test_lightning_goes_on_from_every_checkpoint_as_the_unbroken_fit_did` (since removed), case `ASamplerWithACursor` |
| [lightning resume skips an epoch of lhotses](bugs/lightnings-resume-skipped-an-epoch-of-lhotses.md) | Lightning's resume skipped an epoch of lhotse's sampler | wrong | caused by a fix | **fixed**: `test_lightning_goes_on_from_every_checkpoint_as_the_unbroken_fit_did` (since removed), case `ASamplerThatIsLoadedAtItsEnd` |
| [lightning resume caps later epochs at its own](bugs/lightnings-resume-capped-later-epochs.md) | Lightning's resume cut later epochs to its own epoch's length | wrong | caused by a fix | **fixed**: `test_lightning_goes_on_from_every_checkpoint_as_the_unbroken_fit_did` (since removed), case `EpochsOfUnequalLength` |
| [lightning sanity check loses the place](bugs/lightnings-sanity-check-lost-the-place.md) | Counting steps in Lightning's sanity check lost the place | wrong | new | **fixed**: `test_lightning_goes_on_from_every_checkpoint_as_the_unbroken_fit_did` (since removed), case `ASanityCheckThatCountsSteps` |
| [trainer pause misplaces epochs of unequal length](bugs/trainer-misplaced-epochs-of-unequal-length.md) | Trainer resumed at another batch after a shorter epoch | wrong | new | **fixed**: `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `transformers shrinking` |
| [accelerate stateful loader resumes in another order](bugs/a-stateful-loader-resumed-in-another-order.md) | Accelerate's stateful loader resumed its first epoch in another order | wrong | new | **fixed**: `test_accelerate_goes_on_from_every_checkpoint_as_the_unbroken_run_did`, case `a_stateful_loader_with_processes` |
| [lightning skips twice at another size](bugs/lightning-skipped-twice-at-another-size.md) | On another number of workers, Lightning skips twice in a sampler that keeps its own place | wrong | caused by a fix | **fixed**: `test_lightning_leaves_a_samplers_own_place_alone_on_fewer_workers` |
| [unseen changes (hidden)](bugs/an-accepted-order-hid-other-items.md) | An accepted size of batch lets a job resume on other items | wrong | new | **fixed**: `test_an_accepted_size_of_batch_hides_no_other_items` (since removed) |
| [a restart forgets that a source was readable](bugs/a-resume-forgot-what-was-readable.md) | After a restart of all, an outage drops good shards of a mix | wrong | new | **fixed**: `test_a_resume_that_begins_in_an_outage_of_one_source_costs_none_of_its_shards` |
| [a drill passes an undeclared best](bugs/a-drill-passed-an-undeclared-best.md) | A drill passes undeclared state that only decides a save | wrong | new | **fixed**: `test_an_undeclared_best_score_that_only_decides_a_save_is_found` |
| [a restart and an outage give a false best](bugs/a-resume-forgot-what-was-readable.md) | After a restart of all, an outage drops shards of an evaluation | wrong | new | **fixed**: `test_a_resume_outlasts_an_outage_of_an_evaluation_that_it_could_not_sample` (since removed) |
| [a resume cuts an object off from the models parameters](bugs/a-load-cut-an-object-off-from-the-model.md) | An object whose state has the model's parameters gets copies of them at a resume | wrong | new | **fixed**: `test_an_object_whose_state_has_the_models_parameters_keeps_the_very_same` |
| [grown shards](bugs/a-growing-dataset-is-an-epoch-late.md) | Shards of a script's own class count twice or never if a task adds some | wrong | caused by a fix | **fixed**: `test_shards_that_cannot_be_compared_count_once_though_a_task_adds_some` |
| [the sample leaves half a cache](bugs/an-evaluation-scores-each-ranks-part.md) | An evaluation's sample is killed while it fills a cache | wrong | caused by a fix | **fixed**: its cause was undone; no test |
| [lambda follows on any accept](bugs/other-schedulers-kept-the-old-rate.md) | Any accepted change moves the rate of a `LambdaLR` that reads other state | wrong | caused by a fix | **fixed**: its cause was undone but for a rate of 0; no test |
| [a standing accept restarts each epoch](bugs/accepted-items-kept-the-epochs-place.md) | With `RINGSUM_ACCEPT=data.sample` left set, items that differ by launch start the epoch again at each resume | wrong | caused by a fix | **fixed**: its cause was undone; no test |
| [an unclosed ring lets a restart in](bugs/an-unclosed-ring-lets-a-restart-in.md) | A restart enters a script's second job if the first ring was never closed | wrong | new | **fixed**: `test_a_restart_is_kept_from_the_second_job_however_the_script_is_written` (since removed) |
| [by hand (hook)](../bugs/an-addition-between-passes-was-not-averaged.md) | Under the hook, such an addition to a few values stays on its own rank, in silence | wrong | caused by a fix | **fixed**: `an_addition_to_one_value_between_passes_is_averaged` |
| [a resume counts a spare batch](bugs/a-resume-counted-a-spare-batch.md) | A script that reads one batch ahead counts a spare batch if it resumes at a short step | wrong | new | **fixed**: `test_a_script_that_reads_one_batch_ahead_can_resume_at_a_short_step` (since removed) |
| [leavers still run the steps away](../bugs/steps-with-no-member-run-away.md) | Leavers and a worker that was late once commit thousands of steps with no member | wrong | new | **fixed**: `test_leavers_make_no_step_while_the_only_other_script_is_late` |
| [lightning set epoch wipes a loaded place](bugs/lightnings-set-epoch-wiped-a-loaded-place.md) | Under Lightning, ringsum's `set_epoch` wiped a place that the script had loaded | wrong | caused by a fix | **fixed**: `test_lightning_goes_on_from_every_checkpoint_as_the_unbroken_fit_did` (since removed), case `ASamplerThatSetEpochRewinds` |
| [lightning more accumulation repeats steps](bugs/more-accumulation-repeated-lightnings-steps.md) | Lightning repeated steps after a resume with more accumulation | wrong | new | **fixed**: `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `lightning_resumes_at_its_sample_with_smaller_batches_and_more_of_them` |
| [lightning reopened epoch skips its start hook](bugs/a-reopened-epoch-skipped-its-start.md) | After a stop, Lightning's resume runs no `on_train_epoch_start` | wrong | caused by a fix | **fixed**: `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `lightning_runs_an_epochs_start_after_a_stop` |
| [a stale pwd mixes two folders](bugs/a-stale-pwd-mixes-two-folders.md) | One command in two folders was taken for one job | wrong | caused by a fix | **fixed**: `test_a_shells_finished_command_does_not_enter_a_later_ones_job` (since removed) |
| [lightning only some ranks reopen the epoch](bugs/only-some-ranks-reopened-an-epoch.md) | With a callback on one rank, Lightning's ranks resume a stop in different epochs | wrong | caused by a fix | **fixed**: `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `lightning_resumes_a_stop_alike_if_one_worker_has_a_callback` |
| [a drill passes undeclared patience](bugs/a-drill-passes-undeclared-patience.md) | The drill passes a script whose counter for early stopping is not declared | wrong | new | **fixed**: `test_an_undeclared_counter_that_only_stops_the_job_is_found` |
| [shard order rewinds at every restart](bugs/shard-order-rewound-at-every-restart.md) | One launch that accepts `shard-order` repeats its half-read shards at each restart | wrong | new | **fixed**: `test_an_accept_that_stays_set_starts_shards_again_only_if_their_order_is_new` |
| [an unseeded resume reshuffled under accelerate](bugs/an-unseeded-resume-reshuffled-under-accelerate.md) | Under Accelerate, a resume with no seed reshuffled an epoch of `lengths=` or `use_seedable_sampler` | wrong | new | **fixed**: `test_a_script_ends_alike_from_each_of_its_checkpoints`, the cases that end in `no_seed` |
| [a resumed epoch forgot its scheduled accumulation](bugs/a-resumed-epoch-forgot-its-scheduled-accumulation.md) | Lightning's resumed epoch forgot the factor of `GradientAccumulationScheduler` | wrong | new | **fixed**: `test_a_script_ends_alike_from_each_of_its_checkpoints`, case `lightning_with_scheduled_accumulation` |
| [old lightning trained an extra batch](bugs/old-lightning-trained-an-extra-batch.md) | Lightning 2.4 trained an extra batch after a resume from an epoch's last | wrong | new | **fixed**: `test_a_script_ends_alike_from_each_of_its_checkpoints`, case `lightning_with_scheduled_accumulation`, under `make oldest-frameworks` |
| [an overflow stops a loop with autograd.grad](bugs/an-overflow-stopped-training-for-good.md) | With several optimizers and `autograd.grad` before `zero_grad`, one overflow has every later update skipped | wrong | caused by a fix | **fixed**: `test_a_loop_that_calls_autograd_grad_before_zero_grad_trains_on` |
| [an overflow stops a GAN that freezes](bugs/an-overflow-stopped-training-for-good.md) | In a GAN that freezes each network in turn, one overflow has every later update skipped | wrong | caused by a fix | **fixed**: `test_a_gan_that_freezes_each_network_in_turn_trains_on` |
| [the hook sums a former bucket](bugs/the-hook-summed-a-former-bucket.md) | With a sparse gradient and two types of parameter, the hook leaves a refused step unsummed, and drops earlier passes | wrong | caused by a fix | **fixed**: `a_sparse_bucket_may_take_the_number_of_a_dense_one` |
| [an abstainer hears that it counted](bugs/an-abstainer-hears-that-it-counted.md) | `StaleGradient.counted` is true for a call that had no gradient | wrong | new | **fixed**: `a_caller_that_abstained_is_not_told_that_its_gradient_has_counted` |
| [tying again replaced a scripts tensors](bugs/tying-again-replaced-a-scripts-tensors.md) | Tying a state again replaced a script's tensors, and loaded its objects twice | wrong | caused by a fix | **fixed**: `test_a_declared_average_is_still_the_scripts_after_a_load_while_it_was_swapped_in` (since removed), `test_a_tied_object_is_not_handed_its_own_set_to_load` (since removed) |
| [a resume stepped on an old metric](bugs/a-resume-stepped-on-an-old-metric.md) | Lightning's resume stepped a plateau scheduler on the last epoch's metric | wrong | caused by a fix | **fixed**: `test_lightning_goes_on_from_every_checkpoint_as_the_unbroken_fit_did` (since removed), case `ASaveBeforeAPlateauSchedulersMetric` |
| [K25](bugs/etcds-values-are-readable.md) | Whoever can read etcd sees the workers' names and addresses, and whoever can write there can stop the job | security | known | **fixed**: Values are encrypted; a reader sees size, generation, progress, and addresses once a run ends. Keeping writers out is impossible without etcd's roles (proof 6). `test_etcd_names_no_worker_to_one_who_lacks_the_secret` |
| [an integration opens a store to strangers](bugs/an-integration-opens-a-store-to-strangers.md) | Under a framework's integration, rank 0 opens PyTorch's store on every address, where anyone can read and write keys, the job's name among them | security | known | **fixed**: Rank 0's store takes the secret. torchrun's own store, Gloo and NCCL are as under DDP. `test_the_integrations_store_admits_no_stranger` |
| [K26](bugs/the-status-page-has-no-password.md) | `ringsum status --serve` shows the job's status to anyone who reaches its port | security | known | **fixed**: The page always asks for its password. `test_the_status_page_names_no_worker_to_another_user_of_the_machine` |
| [K23](../authenticated-connections.md) | Whoever has the secret can read sums, fetch the model and run code in workers, and it cannot be changed during a run | security | known | **no bug**: The secret is what makes a worker a member, and no promise guards a job from its members |
| [K24](bugs/a-secret-can-be-guessed-offline.md) | Whoever reaches a listener can test guesses at the secret offline, so it must be random | security | known | **fixed**: `a_caller_without_a_ticket_is_not_shown_the_key_of_the_secret`. Against one who overhears, or reads etcd, the secret must still be random |
| [K27](bugs/replayed-hello-stalls-recovery.md) | Each overheard hello can be replayed once at each listener, and holds one of its 512 places for a second | security | known | **no bug**: A replayed hello joins nothing, and stops nobody: `an_overheard_hello_earns_nothing` |
| [a secrets length is counted in bytes](bugs/a-secrets-length-is-counted-in-bytes.md) | A secret of fewer than 16 characters is accepted beyond loopback if it has 16 bytes | security | known | **fixed**: `test_a_secret_of_eight_characters_is_refused_beyond_loopback_in_any_alphabet` |
| [an agent without a secret dials beyond loopback](bugs/an-agent-without-a-secret-dials-beyond-loopback.md) | With no `RINGSUM_SECRET`, `ringsum run --hosts` writes to a store beyond loopback and runs its command, though its workers are refused | security | known | **fixed**: `test_an_agent_without_a_secret_dials_no_store_beyond_loopback` |
| [K38](bugs/one-job-gets-two-names.md) | Without `RINGSUM_JOB`, two spellings of `MASTER_ADDR`, or a torchrun that a second `srun` replaces, give one job two names, and its joins time out | hang | known | **fixed**: Such launches are asked for `RINGSUM_JOB` at once. `test_a_job_needs_a_name_unless_all_its_workers_get_one_of_its_own` |
| [K41](bugs/a-loaders-children-ignore-sigterm.md) | A program that a loader process starts ignores SIGTERM, so a read that waits for its end hangs | hang | known | **fixed**: Loader processes take SIGTERM's default action. `test_a_program_that_a_loader_process_starts_is_ended_by_sigterm` |
| [one ranks error hangs lightnings save](bugs/one-ranks-error-hangs-lightnings-save.md) | With `save_on_exception`, an error in one rank's loader leaves all of Lightning's ranks waiting | hang | new | **fixed**: `test_a_fault_in_one_ranks_loader_ends_all_ranks` |
| [K42](bugs/a-terminated-pool-hangs-a-save.md) | A lone worker's save waits for ever for a terminated pool | hang | known | **fixed**: `test_a_save_does_not_wait_for_the_iterator_of_a_terminated_pool` |
| [K36](bugs/a-frozen-worker-keeps-its-seat.md) | A `Job`'s worker that hangs or is frozen keeps its place while its agent lives, though a spare is idle | hang | known | **fixed**: `test_a_spare_replaces_a_host_whose_worker_stays_frozen`, `test_a_spare_replaces_a_host_whose_restart_hangs_before_it_joins` |
| [K31](bugs/a-jobs-own-writes-fill-etcd.md) | On an etcd that nothing compacts, ringsum's own writes fill it in the end, and then no ring can form or change | hang | known | **fixed**: `test_a_key_that_is_written_again_and_again_does_not_fill_etcd` |
| [K32](bugs/a-cut-off-ring-gets-a-rival.md) | A healthy ring stops after 450 s without its store, until that is back | hang | known | **no bug**: The lease is what keeps a cut-off run from stepping beside its successor. The guarantees state it, and the brief lets steps be delayed |
| [K37](bugs/a-death-between-two-jobs-gets-no-restart.md) | `ringsum run` does not restart a worker that dies between a script's two jobs | hang | known | **fixed**: `test_a_worker_that_dies_between_them_comes_back_and_begins_the_second` |
| [a restart makes the job wait for a hung worker](bugs/a-restart-makes-the-job-wait-for-a-hung-worker.md) | A small ring that is going on without a hung worker stands still once another worker restarts | hang | known | **fixed**: `test_a_ring_that_skips_a_hung_worker_goes_on_while_another_restarts` |
| [a late host with its own command undoes the result](bugs/a-host-of-an-ended-launch-sums-in-the-next.md) | A late host with a command of its own reopens a launch that has succeeded | hang | caused by a fix | **fixed**: `test_the_hosts_of_a_named_launch_may_differ_in_their_commands_in_each_stage` |
| [a host back during the export blocks the next](bugs/a-host-of-an-ended-launch-sums-in-the-next.md) | On two hosts, one that reboots during an export holds up the next launch | hang | caused by a fix | **fixed**: `test_a_host_that_reboots_during_the_export_ends_with_its_launch_and_enters_the_next` |
| [a replicas first copy hangs](bugs/a-failed-first-copy-hung-a-replica.md) | A replica hangs if its first process fails inside the first copy | hang | new | **fixed**: `a_failure_inside_the_first_copy_ends_all_and_is_named` |
| [a finished job waits for a lost host](bugs/a-time-limit-cuts-the-export-and-the-job-succeeds.md) | A finished job that needs all its hosts waits for one that was lost just after its `Job` | hang | caused by a fix | **fixed**: `test_a_job_succeeds_only_once_its_export_is_whole` |
| [a loader is forked while the log holds a lock](bugs/a-loader-is-forked-inside-the-logs-lock.md) | A loader process is forked while the log holds a lock | hang | known | **fixed**: `test_no_loader_process_is_forked_while_the_log_holds_a_lock` |
| [an epochs end kills a loader inside its read](bugs/a-loader-is-killed-inside-its-read.md) | An epoch's end kills a loader process that holds a lock | hang | known | **fixed**: `test_a_loader_process_finishes_the_read_that_it_has_begun` |
| [zero with tied weights hangs at the start](bugs/zero-hung-with-tied-weights.md) | ZeRO with tied weights hangs at the start | hang | known | **fixed**: `test_in_a_replica[zero_starts_alike_with_tied_weights]` |
| [an s3 folder hangs loaders that use obstore](bugs/an-s3-folder-hangs-loaders.md) | An S3 folder hangs loader processes that use obstore | hang | known | **fixed**: `test_a_process_that_is_forked_after_a_save_can_use_obstore` |
| [full links](bugs/long-turns-are-not-widened.md) | On full links, a healthy worker is evicted, and a crowd does not return, since [a sparse table passed for a rise](bugs/a-sparse-table-passed-for-a-rise.md) | hang | caused by a fix | **fixed**: `a_sparse_tables_first_steps_are_no_rise` (since removed), `test_workers_return_to_a_ring_that_fills_its_links_and_cost_no_member_its_seat` |
| [lightning loaders decoder ignores terminate](bugs/lightnings-sigterm-saved-half-an-update.md) | A decoder that Lightning's loader process starts ignores SIGTERM | hang | caused by a fix | **fixed**: The fix was undone, and the reproducer passes; no test |
| [auto waited for good](bugs/auto-waited-for-good.md) | A small ring under `auto` waits `step_timeout` for a stalled script, if that is under ten times its wait | hang | new | **fixed**: `test_a_small_ring_skips_a_hung_script_before_a_short_step_timeout` |
| [a hang in one job blocks the next](bugs/a-hang-in-one-job-blocks-the-next.md) | A worker that hangs in a script's first `Job` keeps the second from starting, until the others have used up their restarts | hang | new | **fixed**: `test_a_worker_that_hangs_in_one_job_is_restarted_for_the_next` |
| [the s3 helper holds up a drain](bugs/the-s3-helper-holds-up-a-drain.md) | A drain waits for the whole grace, if the script had a record in an object store and a `DataLoader` | hang | caused by a fix | **fixed**: `test_a_helper_whose_pipe_an_orphaned_loader_holds_does_not_hold_the_launcher` |
| [a signal hangs an agent for ever](bugs/a-signal-hangs-an-agent.md) | On a busy host, a signalled agent can hang, and never signal its workers | hang | new | **fixed**: `test_a_launchers_wait_ends_though_a_signals_handler_has_outlasted_it` |
| [staggered leavers keep their heirs out](../bugs/a-cut-off-leaver-ends-the-job.md) | The first of two last leavers admits no returning worker | hang | caused by a fix | **fixed**: The trial passes. The staggered case of `test_the_last_members_stay_until_those_that_they_went_on_without_are_back` passed before too |
| [a drain costs the warnings requeue](bugs/a-drain-costs-the-warnings-requeue.md) | A time limit during a slow drain past a `Job` is not requeued | hang | caused by a fix | **fixed**: `test_a_time_limit_past_a_job_asks_for_a_requeue_though_a_slow_drain_ends_last` |
| [master is localhost on its own host](bugs/master-is-localhost-on-its-own-host.md) | Ranks never met if only rank 0's host called itself localhost | hang | caused by a fix | **fixed**: `test_localhost_confines_only_a_job_whose_ranks_are_all_here` |
| [lightning hangs on one ranks dead loader](bugs/lightnings-sigterm-saved-half-an-update.md) | With `save_on_exception`, all wait if one rank's loader process is killed in a batch | hang | caused by a fix | **fixed**: That part of the fix was undone; no test |
| [K43](bugs/a-deadly-batch-is-never-dropped.md) | A batch that kills a job's only worker, or an evaluation's workers, is never dropped | crash | known | **fixed**: The restart names the batch, and leave_out= skips it. `test_a_batch_that_kills_a_jobs_only_worker_is_named_and_can_be_left_out`, `test_a_shard_that_kills_the_workers_that_score_it_is_named_and_can_be_left_out` |
| [a rerun with a flag on one rank is refused](bugs/a-restarted-shell-enters-its-second-job.md) | A finished job of `join` is refused when it is run again with a new command line on only some ranks | crash | caused by a fix | **fixed**: Commands are not compared; a rerun by hand needs a larger generation. `test_a_finished_job_runs_again_only_in_a_later_generation_whatever_its_workers_names` |
| [a retry and a restart together](bugs/an-unclosed-ring-lets-a-restart-in.md) | A restart is refused once the others have dropped their rings after an error, and joined again | crash | caused by a fix | **fixed**: The retry says rejoin=True, and the restart is admitted. `test_a_restart_joins_workers_that_have_dropped_their_rings_and_rejoined` |
| [a returning host is refused](bugs/a-returning-host-is-refused.md) | A rebooted host is refused if its command has a date or a temporary folder in it | crash | caused by a fix | **fixed**: After a reboot it may have another command, unless an earlier stage had the name. `test_a_host_may_return_after_a_reboot_with_another_date_in_its_command` |
| [an owed evaluation lacks its epoch](bugs/an-owed-evaluation-lacks-its-epoch.md) | A resume's owed evaluation fails every restart if its hooks need the epoch's steps | crash | caused by a fix | **fixed**: No evaluation is owed. `test_lightning_goes_on_from_every_checkpoint_with_the_unbroken_fits_batches` |
| [a late worker fails its final load](bugs/a-late-worker-failed-its-last-load.md) | A worker that is late for the last save raises `OSError` if its mount fails (the promises' `job`, seed 567707873) | crash | caused by a fix | **fixed**: `test_a_worker_that_replays_the_jobs_end_on_the_right_state_needs_no_mount`, `test_a_sharded_replica_that_replays_the_jobs_end_needs_no_mount` |
| [a restart in a second stage differs](bugs/workers-disagreed-on-first-tensors.md) | A restart in a second `Job` differs if an object names constants | crash | caused by a fix | **fixed**: `test_workers_agree_if_only_one_began_with_a_constant_that_is_assigned_again` |
| [K45](bugs/a-broken-gloo-link-ended-the-job.md) | A broken Gloo connection in a replica's `update` ends the job, and so does a sharded resume of a whole job's Adafactor | crash | known | **fixed**: `test_a_connection_that_breaks_in_an_update_is_not_the_scripts_fault`, `test_a_sharded_resume_of_a_whole_jobs_adafactor_is_refused_by_name` |
| [one sick host ends a scripts second job](bugs/one-sick-host-ends-a-scripts-second-job.md) | In a script's second `Job`, a restart that fails before it reaches that job ends the launch: the spare idles, and after `--grace` the healthy workers are killed without a save | crash | known | **fixed**: `test_a_spare_replaces_a_host_that_keeps_failing_in_a_scripts_second_job` |
| [one etcd members certificate stops workers](bugs/one-etcd-members-certificate-stops-workers.md) | An expired certificate on one member of etcd fails the `join` of each worker that dials it first, though the other members are healthy | crash | known | **fixed**: `test_two_members_of_etcd_serve_while_the_thirds_certificate_has_expired` |
| [a drain fails the next stage](bugs/a-drain-fails-the-next-stage.md) | A restart in one `Job` makes the script's next refuse its new folder | crash | new | **fixed**: `test_a_worker_that_dies_between_them_comes_back_and_begins_the_second`. Where no launcher can tell it from a missing mount, it is refused, as documented |
| [a restart in an outage fails at once](bugs/a-slowdown-ends-a-resume.md) | A launch fails at once if its object store drops connections from the first request | crash | new | **fixed**: `test_a_resume_outlasts_dropped_connections_from_its_first_request` |
| [a quantized state](bugs/a-quantized-state-crashed.md) | A quantized tensor in an object's state ends the worker with a segmentation fault | crash | new | **fixed**: `test_a_quantized_tensor_comes_back_with_its_scales` |
| [a drain between two jobs](bugs/a-time-limit-cuts-the-export-and-the-job-succeeds.md) | A drain between a script's two `Job`s fails the run | crash | caused by a fix | **fixed**: The reproducer passes; no test |
| [lhotses loader crashes after the upgrade](bugs/a-loader-of-lhotses-crashed-after-the-upgrade.md) | A loader of lhotse's crashes Accelerate, and Trainer's resume | crash | known | **fixed**: `test_a_checkpoint_of_an_earlier_release_ends_its_epoch_in_that_order`, case `0.1.0-transformers-lhotse` |
| [accelerate copy beside checkpoints stops every save](bugs/a-copy-beside-accelerates-checkpoints-ended-the-run.md) | A copy beside Accelerate's checkpoints fails the next save | crash | known | **fixed**: `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `accelerate_saves_and_loads_beside_a_copy_of_a_checkpoint` |
| [lightning last link fails the resumed run](bugs/lightnings-own-link-failed-a-resumed-run.md) | Lightning's `save_last="link"` fails a resumed run at its end | crash | known | **fixed**: `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `lightning plain link` |
| [lightning swa is refused in its last epoch](bugs/weight-averaging-was-refused-in-its-last-epoch.md) | Lightning's weight averaging is refused in its last epoch | crash | known | **fixed**: `test_lightning_averages_the_weights_of_a_model_with_batch_norm_as_under_ddp` |
| [a mix adds up dropped batches over epochs](bugs/a-mix-adds-up-its-dropped-batches.md) | A mix counts several epochs' dropped batches against `max_dropped` | crash | known | **fixed**: `test_a_mix_may_lose_max_dropped_in_each_of_the_jobs_epochs` |
| [three bad batches at the end fail the job](bugs/three-bad-batches-at-the-end-fail-the-job.md) | Three bad batches at the end fail the job before its last save | crash | known | **fixed**: `test_a_job_whose_last_three_batches_are_bad_finishes_and_saves` |
| [a sharded job paused in an evaluation cannot resume](bugs/a-score-makes-a-layer-fsdps-root.md) | A sharded job that was paused in an evaluation cannot resume | crash | known | **fixed**: `test_a_sharded_launch_may_begin_with_a_score_that_calls_only_a_part_of_the_model` |
| [one bad batch ends sharded replicas of one process](bugs/a-bad-batch-ends-sharded-replicas-of-one-process.md) | One bad batch ends a job of sharded replicas of one process | crash | known | **fixed**: `test_a_sharded_replica_of_one_process_drops_a_batch_whose_gradient_is_not_finite` |
| [a resume in another precision fails in update](bugs/moments-kept-an-old-precision.md) | A resume in another precision fails in `update` | crash | known | **fixed**: `test_moments_follow_their_parameters_into_another_precision` |
| [a forked worker that returns kills rank 0s export](bugs/a-forked-worker-that-returned-passed-for-dead.md) | A forked worker that returns counts as dead, which ends rank 0's export | crash | known | **fixed**: `test_only_a_forked_worker_that_fails_is_lost` |
| [an overflow at a checkpoint ends the job](bugs/an-overflow-blocked-a-save.md) | An overflow in a saving step ends the job | crash | known | **fixed**: `test_a_state_can_be_saved_straight_after_an_overflow` |
| [wrapping cuts a script off from its param groups](bugs/a-load-replaced-param-groups.md) | Wrapping replaces the `param_groups` that the script holds | crash | known | **fixed**: `test_what_a_script_names_of_its_optimizer_stays_the_optimizers` |
| [a resumed zero optimizer ends the next epoch](bugs/zero-brought-a-loaded-step-back.md) | A resumed ZeRO optimizer fails in its second epoch | crash | known | **fixed**: `test_in_a_replica[a_resumed_zero_goes_on_through_several_loops]` |
| [the backend breaks calls that gloo serves](bugs/the-backend-lacked-calls-that-gloo-serves.md) | The backend breaks four calls that Gloo serves | crash | known | **fixed**: `test_every_call_answers_as_on_gloo` |
| [a stray s3 key blocks every resume](bugs/a-stray-key-blocks-every-resume.md) | An S3 key with two slashes blocks every resume | crash | known | **fixed**: `test_a_key_with_two_slashes_stops_no_resume_or_rollback` |
| [ten seconds of slowdown end a resume](bugs/a-slowdown-ends-a-resume.md) | Ten seconds of 503 from S3 end a resume | crash | known | **fixed**: `test_a_resume_outlasts_more_refusals_than_the_client_retries` |
| [trainer takes a kept folder for an adapter](bugs/a-kept-folder-is-taken-for-an-adapter.md) | Trainer takes a kept folder for an adapter, and cannot resume | crash | new | **fixed**: `test_a_subfolder_that_a_merge_keeps_does_not_look_like_another_adapter`. It was not run again with PEFT |
| [accelerate prepared model cannot be copied](bugs/a-prepared-model-could-not-be-copied.md) | A model that Accelerate has prepared cannot be copied | crash | new | **fixed**: `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `accelerate_copies_a_prepared_model` |
| [accelerate resume refuses a loader that had not begun](bugs/accelerate-refused-a-loader-that-had-not-begun.md) | Accelerate's resume refuses a loader that had not begun | crash | new | **fixed**: `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `accelerate_resumes_before_a_loaders_loop_has_begun` |
| [a scripts longer timeout is ignored](bugs/a-scripts-longer-timeout-was-ignored.md) | Under Accelerate, the script's longer timeout is ignored | crash | new | **fixed**: `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `accelerate_waits_as_long_as_the_script_says` |
| [another number of losses](bugs/a-resume-with-another-number-of-losses.md) | A resume with another number of losses fails | crash | new | **fixed**: `test_a_resume_with_another_number_of_losses_has_the_rest_of_the_epoch` |
| [a multiplier trained in update is refused](bugs/an-optimizer-in-the-state-trains-nothing.md) | A multiplier that `update` trains itself is refused | crash | caused by a fix | **fixed**: `test_an_update_may_itself_train_what_only_an_optimizer_in_the_state_has` |
| [a new shard ends a stream](bugs/a-growing-dataset-is-an-epoch-late.md) | A shard that arrives in a stream's folder ends the job | crash | caused by a fix | **fixed**: `test_a_shard_that_arrives_in_a_streams_folder_counts_in_a_later_epoch` |
| [leak](bugs/the-wrapper-missed-a-later-optimizer-or-scaler.md) | The wrapper keeps every later optimizer, so memory grows | crash | caused by a fix | **fixed**: `test_an_optimizer_that_is_made_after_wrapping_is_neither_kept_nor_refused` |
| [saliency](bugs/the-wrapper-missed-a-later-optimizer-or-scaler.md) | After a second optimizer, one rank's local backward pass is summed | crash | caused by a fix | **fixed**: The fix was undone, and the reproducer passes; no test |
| [probe](bugs/the-wrapper-missed-a-later-optimizer-or-scaler.md) | A local fine-tune of the bare module is refused | crash | caused by a fix | **fixed**: `test_an_optimizer_that_is_made_after_wrapping_is_neither_kept_nor_refused` |
| [zero shard](bugs/summed-passes-were-compressed-again.md) | A shard of zeros makes accumulation raise a false `Diverged` | crash | caused by a fix | **fixed**: `a_step_goes_on_through_a_dataclass_and_a_shard_of_zeros` |
| [sparse overflow](bugs/the-hook-made-up-infinite-gradients.md) | With a sparse gradient, the hook on ringsum's backend dies at an overflow | crash | caused by a fix | **fixed**: `test_under_the_hook` |
| [leader flush](bugs/flushes-were-guessed-from-the-last-turn.md) | `flush_every` on rank 0 alone ends the job | crash | caused by a fix | **fixed**: `test_one_worker_alone_may_ask_for_flushes` |
| [a functions shards (refused)](bugs/a-save-keeps-one-shard.md) | A whole distributed save is refused for a scheduler's state beside it | crash | caused by a fix | **fixed**: `a_save_that_would_lack_a_shard_fails` |
| [plain saves (gzip)](bugs/an-unclosed-file-is-confirmed-torn.md) | A save that copies an open gzip file is refused as torn | crash | caused by a fix | **fixed**: The check was undone, and the reproducer passes; no test |
| [lightning resume crashes if a cycled stream is uneven](bugs/an-uneven-cycled-stream-crashed-lightnings-resume.md) | Lightning's resume raises `CallMismatch` if a cycled stream is longer on some ranks | crash | caused by a fix | **fixed**: `lightning_resumes_where_one_workers_cycle_of_a_stream_has_ended` |
| [a host back during the export refuses the next launch](bugs/a-host-of-an-ended-launch-sums-in-the-next.md) | A host that reboots during an export gets the next launch refused | crash | caused by a fix | **fixed**: `test_a_host_that_repeats_a_nameless_launch_alone_gives_way_to_the_next` |
| [compare forms (stderr)](bugs/compare-reports-a-false-gap.md) | `ringsum compare` refuses a script that redirects `sys.stderr` | crash | caused by a fix | **fixed**: By its author's word; no test |
| [lightning cannot predict on its train dataloader](bugs/lightning-could-not-predict-on-its-training-loader.md) | Lightning cannot predict on `trainer.train_dataloader` after a fit | crash | caused by a fix | **fixed**: `lightning_predicts_on_its_training_loader_and_keeps_its_place_after_a_fit` |
| [an interrupted take copy kills its worker](bugs/an-interrupted-take-copy-kills-its-worker.md) | After `take_copy()` has raised, the next `catch_up()` ends the worker | crash | new | **fixed**: `test_a_copy_that_was_asked_for_in_a_stopped_ring_comes_once_that_goes_on` |
| [a restart fails a shells next job](bugs/a-restart-fails-a-shells-next-job.md) | After a restart in a shell's first `Job`, its second is refused for its new folder | crash | new | **fixed**: `test_a_restart_in_a_shells_first_command_lets_its_second_begin` |
| [healthy workers are killed as left behind](bugs/healthy-workers-are-killed-as-left-behind.md) | Healthy workers are killed after another's shell has retried a script with two `Job`s | crash | caused by a fix | **fixed**: `test_a_worker_that_has_passed_a_job_twice_gets_no_other_killed` |
| [a score moves a tensor](bugs/a-score-changed-the-header.md) | A score that replaces an object's tensor by an equal one makes the workers' saves differ | crash | caused by a fix | **fixed**: `test_an_object_goes_on_after_a_load_as_if_unbroken` |
| [a last stage is listed after stop](bugs/a-growing-dataset-is-an-epoch-late.md) | A job fails by listing its shards after a task has stopped it | crash | caused by a fix | **fixed**: `test_a_task_may_stop_the_job_and_leave_no_shards_to_list` |
| [an own schedulers plain resume](../bugs/an-own-schedulers-change-went-unseen.md) | A plain resume is refused if a script's own scheduler holds a number of its launch | crash | caused by a fix | **fixed**: its cause was undone; no test |
| [a window of tensors bars a restart](bugs/workers-disagreed-on-first-tensors.md) | A restart's saves differ if an object's tensors move from key to key | crash | caused by a fix | **fixed**: `test_an_object_goes_on_after_a_load_as_if_unbroken` |
| [a conjugate view bars a restart](bugs/a-conjugate-view-made-workers-differ.md) | A restart differs from the rest if an object's state has a conjugate view | crash | new | **fixed**: `test_a_conjugate_view_compares_as_the_copy_that_a_load_gives` |
| [a replicas port is taken](bugs/a-replicas-port-is-taken.md) | A replica fails to start if a socket of another address has its port | crash | new | **fixed**: `test_no_socket_of_another_address_can_have_a_replicas_port` |
| [lightning calls a set epoch of two arguments](bugs/lightning-called-a-set-epoch-of-two-arguments.md) | Under Lightning, ringsum called a `set_epoch` of two arguments with one | crash | caused by a fix | **fixed**: `test_lightning_goes_on_from_every_checkpoint_as_the_unbroken_fit_did` (since removed), case `ASetEpochOfTwoArguments` |
| [lightning new step size overruns a limited epoch](bugs/a-new-step-size-overran-a-limited-epoch.md) | With another batch size, Lightning's resume overruns `limit_train_batches` | crash | caused by a fix | **fixed**: `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `lightning_keeps_the_steps_of_a_limited_epoch_with_another_batch_size` (since removed) |
| [lockstep trials with fresh processes](bugs/lockstep-trials-with-fresh-processes.md) | A rank that a script spawned for its second lockstep job was refused | crash | caused by a fix | **fixed**: `test_a_script_may_spawn_a_new_rank_for_each_lockstep_job` (since removed) |
| [a reruns late worker is refused](bugs/a-reruns-late-worker-is-refused.md) | A job that was run again refused a late rank | crash | caused by a fix | **fixed**: `a_job_that_is_run_again_bars_no_rank_that_has_a_command_of_its_own` (since removed) |
| [a shells retry is barred](bugs/a-shells-retry-is-barred.md) | A shell's retry is barred from the live job after `sys.exit` with an open ring | crash | caused by a fix | **fixed**: `test_a_command_that_exits_with_its_ring_open_may_be_tried_again_by_another` (since removed) |
| [one late renewal bars a resume](bugs/one-late-renewal-bars-a-resume.md) | On a store that stalls, a killed run's last renewal makes its resume end with `InUse` | crash | new | **fixed**: `test_one_late_renewal_is_no_sign_of_life` |
| [a wiped shm crashes the launcher](bugs/a-wiped-shm-crashes-the-launcher.md) | The launcher dies if its folder in /dev/shm is removed | crash | new | **fixed**: `test_a_launcher_outlives_the_removal_of_its_folder`, `test_a_spare_whose_folder_was_removed_still_takes_a_seat` |
| [a bucket without delete never resumes](bugs/a-bucket-without-delete-never-resumes.md) | With S3 keys that cannot delete, a job saves and cannot resume | crash | new | **fixed**: `test_a_job_resumes_where_nothing_can_be_removed` |
| [layers versions set a joiner apart](bugs/layers-versions-set-a-joiner-apart.md) | A joiner differs, and residuals are written off, once a task moves a `state_dict` from an object to a dict | crash | caused by a fix | **fixed**: `test_a_state_dict_that_has_passed_through_a_load_is_described_as_before` |
| [a pruned export is taken for a shard](bugs/a-pruned-export-was-taken-for-a-shard.md) | Under `fully_shard`, a save of whole weights fails if the function has changed a few of their values | crash | caused by a fix | **fixed**: `whole_weights_with_a_few_values_changed_are_saved` |
| [a declared objects scheduler is refused](bugs/a-declared-objects-scheduler-was-refused.md) | A new job is refused for a scheduler that a declared object places as it loads | crash | caused by a fix | **fixed**: `test_a_scheduler_that_loses_nothing_is_not_refused` (since removed), case `owned` |
| [an early straggler starves](../rare-schedules-and-escaped-plants.md) | A trainer that is found slow in a ring's first two rounds never counts again | promise | new | **fixed**: `a_trainer_that_is_late_before_the_rings_pace_is_known_soon_has_a_turn` |
| [a storm makes a collective late](bugs/a-storm-makes-a-collective-late.md) | In lockstep, a worker whose last answer was held up is named as late | promise | new | **fixed**: `a_caller_is_not_late_for_the_time_that_its_last_answer_was_held_up` |
| [K51](bugs/an-interrupted-leave-repeats-the-flush.md) | An interrupted `leave()` makes the ring repeat its flush, which misses the bound on recovery | promise | known | **fixed**: A leaver asks for no flush, so none is repeated. `test_no_flush_is_made_for_a_leaver_that_has_been_interrupted` |
| [K53](bugs/spikes-and-pruning-cost-bytes.md) | A large spike sends 18 times the bytes for up to 16 steps, and random pruning 1.6 times | promise | known | **fixed**: A spike costs no bytes, and 30% random pruning under 1.3 times. `test_a_spike_costs_no_more_bytes`, `test_random_pruning_costs_little_more_than_the_entropy_of_its_mask` |
| [two checkpoints follow no flush](bugs/two-checkpoints-of-frameworks-follow-no-flush.md) | Trainer's checkpoint at a stream's end, or one after a launch's first step, follows no flush | promise | new | **fixed**: Frameworks flush at the save itself. `test_trainer_flushes_before_a_checkpoint_that_it_cannot_foresee` |
| [a stream that is not read ahead ends unflushed](bugs/a-stream-that-is-not-read-ahead-ends-unflushed.md) | Lightning's checkpoint at a stream's first end follows no flush, if the script saves state of its own | promise | known | **fixed**: The same. `test_lightning_flushes_before_the_end_of_a_stream_that_it_may_not_read_ahead` |
| [a leaver cannot return with another flag](bugs/a-second-command-enters-the-first-job.md) | A ranked worker that has left a job of `join` cannot return to it by another command line | promise | caused by a fix | **fixed**: It returns after an exit with an error, as a launcher's restart, or with rejoin=True. `test_a_leaver_returns_if_it_exited_with_an_error_or_says_so` |
| [a dip costs 16 float32 steps](bugs/a-dip-costs-16-float32-steps.md) | Under `join`, the return from one tiny step travels as float32 for 16 | promise | caused by a fix | **fixed**: No step's bytes depend on its size. `test_under_join_frequent_tiny_steps_cost_no_more_bytes` |
| [a gans epoch checkpoint followed no flush](bugs/a-gans-epoch-checkpoint-followed-no-flush.md) | Under Lightning, a GAN's checkpoint at an epoch's end followed no flush | promise | new | **fixed**: The same. `test_a_script_ends_alike_from_each_of_its_checkpoints`, `lightning_with_a_second_sum_in_the_last_batch_alone` |
| [scattered sizes stay outliers](bugs/scattered-sizes-stay-outliers.md) | Steps of widely scattered sizes often travel as float32, and under PyTorch more of their residuals are written off, aloud | promise | caused by a fix | **fixed**: Under 2.5 bits at bits=2, for 12.6. `test_steps_of_widely_scattered_sizes_cost_no_more_bytes` |
| [a refusal at save](bugs/a-refused-pass-put-a-flush-past-its-checkpoint.md) | A resume from a flushed step whose last pass was refused is not bit for bit | promise | new | **fixed**: `test_a_resume_is_exact_though_the_saving_steps_last_pass_was_refused`, `test_a_resume_is_exact_though_all_of_the_saving_step_was_refused` |
| [a table with a penalty goes to 8 bits](bugs/a-table-with-a-penalty-goes-to-8-bits.md) | A table with a penalty, looked up in some steps only, travels at 8 bits | promise | caused by a fix | **fixed**: `a_few_large_rows_in_some_steps_do_not_widen_a_table_that_has_a_penalty` (since removed) |
| [K101](bugs/a-shared-object-is-compared-for-each-item.md) | The check of data takes over 25 s for 20,000 items that share one large object | promise | known | **fixed**: `test_an_object_that_all_items_share_is_read_only_a_few_times` |
| [K67](bugs/a-dropped-residual-is-listed-late.md) | With the store down, a dropped residual is listed in `write_offs` only once the ring closes | promise | known | **fixed**: `test_a_late_workers_dropped_residual_is_listed_though_the_store_is_down` |
| [K57](bugs/poor-messages.md) | Poor messages: a `Job`'s resume advises `request_flush()`, `--names 'n[1-2'` is accepted, and a shrinking MTU is not named | promise | known | **fixed**: `test_options_that_make_no_sense_are_refused`. The advice and the MTU needed no change: `test_a_path_that_narrows_after_the_first_step_is_named` |
| [sigterm kills tee and the save](bugs/sigterm-kills-tee-and-the-save.md) | The launcher's SIGTERM kills a `tee`, and the next `print` fails the save | promise | new | **fixed**: `test_a_script_can_print_into_a_pipe_while_it_saves`, `test_a_script_can_print_though_a_scheduler_signals_its_tee_before_the_launcher` |
| [a wrong authority is not named](bugs/a-wrong-authority-is-not-named.md) | With a member of etcd down, a wrong certificate authority is named late or never | promise | caused by a fix | **fixed**: `test_a_bad_certificate_is_named_though_the_other_member_is_down` |
| [K47](../reviews/breaking-the-core.md) | A healthy, overloaded member can be evicted when a tenth of a large ring goes silent | promise | known | **fixed**: [by its neighbours' word](bugs/an-overloaded-member-is-evicted-with-the-silent.md); the script `an_overloaded_member_keeps_its_place_when_a_tenth_of_the_ring_goes_silent` (since removed) |
| [K55](../timeouts.md) | A write-off can be announced for a step that never counted, and its timer runs on while a worker returns | promise | known | **no bug**: A dead worker's file cannot tell whether its last step committed, so a possible loss is announced. The timer was mended before 0.2.0: `test_a_worker_that_is_on_its_way_back_is_not_written_off` |
| [K58](bugs/ringsum-run-leaves-others-residuals.md) | `ringsum run` does not remove the residuals that other launchers' killed jobs have left in shared memory | promise | known | **fixed**: `test_ringsum_run_removes_the_residuals_that_another_launchers_job_has_left` |
| [a dead spare stays listed](bugs/a-dead-spare-stays-listed.md) | `ringsum hosts` lists a spare that was killed for as long as the job is healthy | promise | known | **fixed**: `test_a_spare_that_was_killed_leaves_the_list` |
| [a failure after a warning exits 138](bugs/a-failure-after-a-warning-exits-138.md) | If a `Job`'s worker dies within `--grace` after SIGUSR1, it is not restarted, and its agent exits with 138 while the job goes on | promise | known | **fixed**: `test_no_agent_says_that_the_job_has_failed_when_a_worker_dies_after_a_warning` |
| [a host with one failing worker is never replaced](bugs/a-host-with-one-failing-worker-is-never-replaced.md) | With `--per-host` above 1, no spare replaces a host on which only some workers have used up their restarts | promise | known | **fixed**: `test_a_spare_replaces_a_host_with_one_worker_that_keeps_failing` |
| [a drained host trains again](bugs/a-drained-host-trains-again.md) | A host that is drained while it is stalled wakes as a spare, and can train again | promise | known | **fixed**: `test_a_host_that_was_drained_while_it_stalled_takes_no_seat_again` |
| [a preempted host pauses the job for good](bugs/a-preempted-host-pauses-the-job-for-good.md) | If a host that the quorum needs gets SIGTERM and is killed before the save, the job pauses as if on an order, though it has a spare, and is not requeued | promise | known | **fixed**: `test_a_job_goes_on_after_a_pause_for_a_host_that_was_signalled_and_then_killed` |
| [a store that stalls at the warning costs the requeue](bugs/a-store-that-stalls-at-the-warning-costs-the-requeue.md) | If the store stalls for longer than `--lost-after` at Slurm's warning, the job saves, but is not requeued | promise | known | **fixed**: `test_a_job_asks_for_a_requeue_though_its_store_stalls_at_the_warning` |
| [one hung worker costs the requeue](bugs/one-hung-worker-costs-the-requeue.md) | If one worker hangs at Slurm's warning, the job saves, but runs into its time limit and is not requeued | promise | known | **fixed**: `test_a_job_asks_for_a_requeue_in_time_though_one_worker_hangs` |
| [orders cannot find a local job with its own name](bugs/orders-cannot-find-a-local-job-with-its-own-name.md) | Under `ringsum run -n`, `status`, `save` and `pause` cannot find a job that its script names with `job=`, even with `--job` | promise | known | **fixed**: `test_a_job_that_its_script_has_named_is_sought_with_its_launchers_secret` |
| [one array task requeues the whole sweep](bugs/one-array-task-requeues-the-whole-sweep.md) | Under `sbatch --array`, the last task's requeue in `job.sbatch` also cancels and requeues the other tasks | promise | known | **fixed**: `test_the_last_task_of_an_array_requeues_only_itself` |
| [a healed link is held to an old rate](bugs/a-healed-link-is-held-to-an-old-rate.md) | A worker that was evicted for a slow link stays out for about ten minutes after it heals, if all links have become much slower meanwhile | promise | new | **fixed**: `a_link_is_cleared_once_it_is_as_fast_as_the_others_have_become` |
| [ordinary data is refused](bugs/unseeded-augmentation-hides-a-ranks-part.md) | Whole data with unseeded augmentation, and no labels or rare ones, is refused at a new job's launch | promise | caused by a fix | **fixed**: `test_items_with_no_steady_part_are_trained_on_and_resumed` (since removed) |
| [skip at save](bugs/a-skip-in-the-saving-step-is-not-saved.md) | A resume from a step that the script had just skipped is not bit for bit | promise | new | **fixed**: `test_a_resume_is_exact_though_the_saving_step_was_skipped` |
| [sigterm kills a capturing shell](bugs/sigterm-kills-tee-and-the-save.md) | SIGTERM kills a shell that captures the script's output, or a named pipe's reader, and the next `print` fails the save | promise | new | **fixed**: `test_a_script_can_print_while_it_saves_though_its_shell_captures_the_output` |
| a waiting agent is listed | `ringsum hosts` lists another launch's waiting agent as a spare | promise | caused by a fix | **fixed**: `test_an_agent_that_waits_for_its_own_launch_is_not_listed_as_a_spare` ([account](bugs/a-waiting-agent-is-listed.md)) |
| [hosts with their own argument](bugs/a-host-of-an-ended-launch-sums-in-the-next.md) | Hosts can no longer have different commands: such an agent is refused, and the rest may train without it | promise | caused by a fix | **fixed**: `test_the_hosts_of_a_named_launch_may_differ_in_their_commands_in_each_stage`. Without `--launch` they are refused, since nothing tells them from two launches |
| a hung decoder outlives its job | A hung loader process, or its decoder, outlives the job | promise | caused by a fix | **fixed**: `test_killing_a_workers_group_ends_its_loader_and_a_hung_decoder` |
| [a second job is deaf after a late sigterm](bugs/a-stop-at-a-jobs-end-misses-the-next-job.md) | After SIGTERM in a `Job`'s last step, the script's next `Job` ignores SIGTERM | promise | known | **fixed**: `test_sigterm_in_a_jobs_last_step_stops_the_scripts_next_job` |
| [a job with another secret ends a live one](bugs/a-job-with-another-secret-ends-a-live-one.md) | A job with the same name and another secret ends a live one | promise | known | **fixed**: `test_a_later_generation_with_another_secret_leaves_a_live_run_alone` |
| [a resume straight after a pause does not run](bugs/a-resume-straight-after-a-pause-does-not-run.md) | A resume straight after `ringsum pause` exits without running | promise | known | **fixed**: `test_the_same_command_resumes_a_job_as_soon_as_pause_has_returned` |
| [accelerate sharded export does not load after a restart](bugs/a-kept-file-spoils-an-export.md) | After a restart, a kept index keeps a sharded export from loading | promise | known | **fixed**: `test_kept_files_and_drafts_match_no_pattern_by_which_frameworks_find_a_save` |
| [lightning stream checkpoints follow no flush](bugs/a-streams-checkpoints-followed-no-flush.md) | Lightning's checkpoints at a stream's end follow no flush | promise | known | **fixed**: `test_lightning_flushes_before_the_end_of_a_stream` |
| [a second stop request is ignored](bugs/a-second-stop-is-ignored.md) | A job that stopped and was extended ignores `request("stop")` | promise | known | **fixed**: `test_a_job_that_has_stopped_and_is_given_a_later_end_stops_again_when_asked` |
| [a slow log loses its last records](bugs/a-slow-log-loses-its-last-records.md) | A slow `log=` loses its last records | promise | known | **fixed**: `test_a_log_that_is_slower_than_the_steps_is_whole_when_the_job_ends` |
| [a slow batch is dropped as deadly](bugs/a-slow-batch-is-dropped-as-deadly.md) | A slow good batch is dropped as deadly | promise | known | **fixed**: `test_a_batch_that_outlasts_the_eviction_of_one_worker_after_another_still_counts`. The first reproducer ran out of time on the fix |
| [one kill drops the rest of a long shard](bugs/a-slow-batch-is-dropped-as-deadly.md) | After one kill, the rest of a long shard is dropped as deadly | promise | known | **fixed**: `test_a_batch_that_outlasts_the_eviction_of_one_worker_after_another_still_counts`, which shows the cause, but with a batch |
| [flush every misses turns of several passes](bugs/flushes-were-guessed-from-the-last-turn.md) | `flush_every` misses turns of several passes | promise | known | **fixed**: `test_a_flushed_checkpoint_is_exact_whatever_a_turn_holds` |
| [export drops what is no tensor](bugs/an-export-drops-what-is-no-tensor.md) | An export drops values that are no tensors | promise | known | **fixed**: `tests/job/test_job_exports.py` |
| [a subfolder stops retention](bugs/a-subfolder-stops-retention.md) | A subfolder in one checkpoint stops retention | promise | known | **fixed**: `test_a_removal_that_fails_stops_no_other_and_is_tried_again` |
| [an export calls a thinned checkpoint damaged](bugs/an-export-calls-a-thinned-checkpoint-damaged.md) | An export calls a checkpoint damaged that was thinned meanwhile | promise | known | **fixed**: `test_an_export_whose_checkpoint_is_thinned_meanwhile_takes_the_next` |
| [a slowly deadly batch is passed on unblamed](bugs/a-slowly-deadly-batch-is-not-blamed.md) | A batch that is slow to kill is passed on, and kills every worker | promise | new | **fixed**: `test_a_batch_that_is_slow_to_kill_has_only_four_victims` |
| [a loaders crash drops the batch before](bugs/a-loaders-crash-drops-the-batch-before.md) | A loader process's crash also drops the batch before the bad one | promise | new | **fixed**: `test_a_read_that_kills_its_loader_process_does_not_cost_the_batch_before_it` |
| [a loaders request is dropped](bugs/a-loaders-request-is-dropped.md) | `job.request` in a loader process does nothing | promise | new | **fixed**: `test_a_loader_process_may_ask_the_job_to_stop` |
| [a pause at a stages end does not pause](bugs/a-stop-at-a-jobs-end-misses-the-next-job.md) | `ringsum pause` at a `Job`'s end does not stop the script's next | promise | new | **fixed**: Mended with the signal's case, but not run; no test |
| [sigterm closes a wrapped replicas output](bugs/sigterm-closes-a-wrapped-replicas-output.md) | SIGTERM closes the output of a replica behind a shell, which fails the save | promise | new | **fixed**: `test_a_replicas_script_can_print_while_it_saves_though_its_shell_has_died` |
| [trainer ignores sigterm](bugs/trainers-pause-forgot-an-early-stop.md) | With `save_strategy="best"`, Trainer ignores SIGTERM | promise | new | **fixed**: `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `transformers plain save_strategy eval_strategy eval_steps` |
| [a reset link changes a lockstep jobs bits](bugs/a-reset-link-changes-a-widened-jobs-bits.md) | A reset link changes the bits of a widened job in lockstep | promise | caused by a fix | **fixed**: `in_lockstep_an_attempt_whose_votes_nobody_has_counted_is_made_again` |
| [accepted changes that were right are refused](bugs/a-longer-cosine-after-a-warm-up-stays-at-zero.md) | An accepted change to two schedulers that step together is refused | promise | caused by a fix | **fixed**: `test_an_accepted_schedule_has_the_rates_of_a_new_run` |
| [skip batches with a slow reader](bugs/a-rollbacks-skip-misses-batches.md) | A slow reader makes a rollback's skip slow | promise | caused by a fix | **no bug**: It is the cost of skipping the right batches: now 51 s, for about 30 |
| [a damaged entry blocks rollbacks](bugs/synced-copies-are-mixed.md) | One damaged entry of the log blocks rollbacks and exports of whole checkpoints | promise | caused by a fix | **fixed**: `test_a_damaged_entry_bars_no_rollback_to_an_earlier_checkpoint` |
| [an export no longer loads](bugs/an-export-drops-what-is-no-tensor.md) | An export with a `deque` or NumPy keys does not load | promise | caused by a fix | **fixed**: `tests/job/test_job_exports.py` |
| [plain saves (kept)](bugs/a-fourth-launch-destroys-a-save.md) | A script that amends each save fills the disk with kept copies | promise | caused by a fix | **fixed**: `test_a_script_that_amends_each_save_does_not_fill_the_disk` |
| [lightning test ignores sigterm](bugs/lightnings-test-ignored-sigterm.md) | Lightning's `test()` ignores SIGTERM | promise | caused by a fix | **fixed**: `lightning_ends_a_test_after_the_batch_in_which_sigterm_comes` |
| [a lost finisher fails the job](bugs/a-time-limit-cuts-the-export-and-the-job-succeeds.md) | A host that is lost just after its `Job` has ended fails the job | promise | caused by a fix | **fixed**: `test_a_job_succeeds_only_once_its_export_is_whole` |
| [job share of values](bugs/exact-tensors-hid-a-widening.md) | A `Job` understates how much of its model is widened, and may not warn | promise | caused by a fix | **fixed**: `test_exact_tensors_do_not_hide_how_much_is_widened` (since removed) |
| [history counts refusals as steps](bugs/history-counted-refusals-as-steps.md) | `history` keeps fewer steps than it says if some rounds are refused | promise | new | **fixed**: `refusals_do_not_count_among_the_steps_that_were_asked_for` |
| [a drain requeues onto its host](bugs/a-drain-requeues-onto-its-host.md) | A drain that leaves too few hosts asks for a requeue, which can put the drained host back to work | promise | new | **fixed**: `test_a_job_that_pauses_for_a_drain_is_not_requeued_onto_the_drained_host` |
| [a local pause exits 143](bugs/a-local-pause-exits-143.md) | After SIGTERM has paused a `Job`, `run -n` exits with 143, where a fleet gives 75 | promise | new | **fixed**: `test_a_pause_on_sigterm_has_a_fleets_exit_code` |
| [a drill overstates and writes the record](bugs/a-drill-overstates-and-writes-the-record.md) | A drill writes into the real record, and says that a script has passed whose second `Job` it never ran | promise | new | **fixed**: `test_a_drill_writes_nothing_into_the_record_that_the_environment_names` |
| [a drain fails a join job](bugs/a-drain-fails-a-join-job.md) | A drain fails a job of `join`, if that host's script had closed any ring | promise | caused by a fix | **fixed**: `test_a_job_of_join_outlives_a_drain_that_cuts_no_export_off` |
| [an own handlers pause is lost at a stages end](bugs/an-own-handlers-pause-missed-the-next-job.md) | A pause that a script's own handler asks for at a job's end misses its next job | promise | new | **fixed**: `test_an_own_handlers_pause_in_a_jobs_last_step_pauses_the_scripts_next_job` |
| [a lagging etcd member says unchanged](bugs/a-lagging-etcd-member-says-unchanged.md) | A lagging member of etcd tells an agent that its roster is unchanged | promise | new | **fixed**: `a_member_without_a_majority_does_not_say_that_a_key_is_unchanged` |
| [a log ends in a gap](bugs/a-log-that-ends-in-a-gap-hid-its-checkpoints.md) | If a restored log ends in a gap, the launch names none of its whole checkpoints | promise | new | **fixed**: `test_nothing_that_operators_do_makes_a_launch_lose_a_file` |
| [a forked lockstep worker exits 0 after a loss](bugs/a-forked-worker-exited-0-after-a-loss.md) | A forked worker that catches `WorkerLost` exits with 0 | promise | new | **fixed**: `test_a_forked_worker_that_swallows_a_loss_exits_with_75` |
| [a warning is lost in a start](bugs/a-warning-is-lost-in-a-start.md) | SIGUSR1 or SIGUSR2 is lost if it comes while a stalled launcher starts a worker | promise | new | **fixed**: `test_a_warning_that_comes_as_a_worker_is_being_started_reaches_it` |
| [the doctor counts one worker a host](bugs/the-doctor-counts-one-worker-a-host.md) | The doctor passes a host that has memory for only one of its workers | promise | new | **fixed**: `test_all_of_a_hosts_workers_share_its_memory_and_its_room` |
| [a starved listener turns peers away](bugs/a-starved-listener-turns-peers-away.md) | Dials fail if over 512 come at once while either end is short of processor time, which made a test flaky | promise | new | **fixed**: `a_peer_that_is_taken_for_an_idler_again_and_again_gets_in` |
| [a refused step was summed by buckets](bugs/a-refused-step-was-summed-by-buckets.md) | The hook's resume differs in the last bits if its first step is refused and mended | promise | caused by a fix | **fixed**: `test_a_resume_is_exact_though_the_hooks_first_step_is_refused` |
| [a full disk ends a resume at once](bugs/a-full-disk-ends-a-resume.md) | A disk that is full for a moment ends a resume | promise | new | **fixed**: `test_a_resume_outlasts_a_full_disk` |
| [sigterm before a validation saves nothing](bugs/sigterm-before-a-validation-saves-nothing.md) | Under Lightning, SIGTERM to a rank and its persistent loaders just before a validation saves nothing | promise | new | **fixed**: `test_ranks_that_stop_together_save_their_last_whole_update`, case `SIGTERM` |
| [a failure blames an empty seat](bugs/a-failure-blames-an-empty-seat.md) | The agents blame an empty seat for a failure, and name no host | promise | new | **fixed**: `test_a_failure_blames_no_empty_seat` |
| [the doctor counts one replica](bugs/the-doctor-counts-one-replica.md) | The doctor counts the memory of one replica, where a host has several | promise | new | **fixed**: `test_all_of_a_hosts_replicas_are_counted` |
| [a checkpoint is exact before a drop is listed](bugs/a-dropped-residual-is-listed-late.md) | After a flush that dropped part of a residual, `state_dict()` says `exact` and `write_offs` has yet to list it | promise | new | **fixed**: `test_a_dropped_residual_is_listed_once_and_before_a_checkpoint_is_exact` |
| [unequal rows pass for a few blocks](bugs/unequal-rows-pass-for-a-few-blocks.md) | In a tensor of unequal rows, the return from one small step travels as float32 | promise | caused by a fix | **fixed**: `a_small_step_costs_a_tensor_of_unequal_rows_no_more_than_one_of_equal_rows` (since removed) |
| [a sudden queue](bugs/a-sudden-queue-costs-a-view-change.md) | A rack's uplink that slows tenfold can cost a view change and one repeated step | promise | caused by a fix | **fixed**: A ring waits up to 2 s while a whole rack seems silent. The simulator does not cover it. `test_a_rack_behind_a_slow_uplink_is_not_taken_for_silent_and_is_named` |
| [K71](bugs/augmentation-by-machine-is-refused.md) | Data whose seeded augmentation depends on the machine might be refused as other data | lead/test | known | **fixed**: No item is compared. `test_items_may_be_augmented_in_another_way_on_each_machine_and_in_each_launch` |
| [K93](../promise-checks.md) | After failing, the checks of `Job` set `quorum_timeout` to 75 s, accept any worker's write-off, and let a GAN's turns fall in different steps | lead/test | known | **fixed**: [Restored tests](../reviews/restored-fault-tests.md). They now show K28 and a GAN's parted turns, which only a fault excuses; the plant `skips_a_turn` |
| [a discard by resting workers](bugs/a-discard-is-lost-if-its-callers-are-skipped.md) | By reading, a discard is still lost if all who were on time restart, while the rest abstain unasked | lead/test | new | **no bug**: `test_a_restart_does_not_go_on_alone_while_the_only_judge_sits_steps_out` |
| [K72](../promise-checks.md) | `carry` looks for a spike only in each tensor's first 1,024 values | lead/test | known | **fixed**: `carry` is gone, and so are its tests |
| [K83](../bugs/reported-and-not-yet-reproduced.md) | Under load, a test once found a dead worker's residual still locked | lead/test | known | **no bug**: Linux may free a lock just after its process is reaped, and the test now waits for it |
| [K85](../reviews/changed-tests-05bbfdc9-to-b282b858.md) | After failing, `make faults` stopped stalling trainers in labs with a `step_timeout` of 10 s | lead/test | known | **fixed**: [Restored tests](../reviews/restored-fault-tests.md); `make faults` |
| [K86](../reviews/changed-tests-05bbfdc9-to-b282b858.md) | After failing, the checker's bound on recovery came to allow the record's quickest faulted flush | lead/test | known | **fixed**: [Restored tests](../reviews/restored-fault-tests.md). The old dates of steps were wrong, and are not restored |
| [K87](../reviews/changed-tests-05bbfdc9-to-b282b858.md) | The checks of `Job` use `carry` in 1 launch of 24, where they did in 5 | lead/test | known | **fixed**: `carry` is gone, and so are its tests |
| [K89](../reviews/changed-tests-33371fbe-to-04ed5a7d.md) | A test of brief pauses and a third of the checks of sums now turn skipping off, and a test of probes was deleted | lead/test | known | **fixed**: [Restored tests](../reviews/restored-fault-tests.md); `one_round_that_is_held_up_briefly_is_not_worth_a_probe` |
| [K95](../reviews/changed-tests-1314e3e6-to-531e7452.md) | The test of a whole draft changed its workload with its fix, and most test scripts freeze PyTorch's objects, which hides crashes at exit | lead/test | known | **fixed**: [Restored tests](../reviews/restored-fault-tests.md); `test_a_whole_draft_of_a_preempted_run_blocks_no_later_save_of_a_ring` |
| lengths ignores drop last | By reading, the integrations' `lengths=` ignores `drop_last` | lead/test | new | **no bug**: [Batches by frames vary in size anyway](bugs/lengths-ignores-drop-last.md), and no sample is lost |
| [a test of signals is flaky](bugs/a-test-of-signals-draws-too-few.md) | A test of signals sometimes draws too few | lead/test | new | **fixed**: The test was changed: `test_signals_and_forks_at_any_moment_break_no_promise` |
| [the labs rollback might not happen](bugs/the-labs-rollback-might-not-happen.md) | The lab's fault `rollback` ended without a rollback in about one run of 30 | lead/test | new | **fixed**: `test_a_cached_residual_does_not_outlive_a_rollback_or_its_files` (since removed) |
| [a forgery could change nothing](bugs/a-forgery-could-change-nothing.md) | A test of the checker forged a residual of zero, which changes nothing | lead/test | new | **fixed**: `test_a_doctored_record_is_caught` |
| [a restart waits for a frozen worker](bugs/a-restart-waits-for-a-frozen-worker.md) | Timers took 3.9 s of a restart's 5 s, so its test could fail under load | lead/test | new | **fixed**: `test_a_restart_does_not_wait_for_the_last_words_of_a_frozen_worker` |
| [the labs rollbacks might drop nothing](bugs/the-labs-rollbacks-might-drop-nothing.md) | All of a record's rollbacks could follow flushes, which left a test of the checker nothing to forge | lead/test | new | **fixed**: `test_a_doctored_record_of_flushes_and_rollbacks_is_caught` |
| [an expected failure could pass](bugs/an-expected-failure-could-pass.md) | An expected failure passed, and so failed CI, if a command took over 2 s to start | lead/test | new | **fixed**: `test_nor_does_it_enter_one_whose_ring_the_first_has_only_dropped` (since removed) |
| [the gpu job missed the replicas](bugs/the-gpu-job-missed-the-replicas.md) | `make gpu` never ran the test of a `Job` on replicas | lead/test | new | **fixed**: `test_replicas_train_and_resume_on_cuda` is now selected |
