# What became of the 126 known issues of ace43432

The ids follow that README's order: F for lost files, R for two runs at once, W for wrong numbers, and L for jobs that end or hang. The verdicts are model-labelled.

1. The right result, or an error before any damage: **100**.
2. The script's own order, and plain DDP under torchrun does the same: **18**.
3. Still open: **8**.

## What was checked

Each part's author gave its verdicts. Someone who had written none of that code then checked them, and made [the fixes](../reviews/attacks-on-lockstep.md) of F22, W9, W19, W29 and W38. Nobody else has checked those fixes, or [the later ones](../silent-errors-above-the-core.md) of W29 and W30.

- Each id stands once, and each named test exists. The Python tests were read and run. The Rust tests were not run again, and of the replicas' cases only the names were read.
- Each verdict 2 but W26 is a test of `tests/differential/test_careless_scripts.py`, which runs one script under torchrun on DDP and on the wrapper. F6 to F10 and L3 had rested on a run by hand. W26 was run under torchrun by hand, with Lightning.
- R1 and R4 went from 1 to 3, since their own evidence left a part open. Nobody has checked [their later fixes](../two-rings.md). F5 and F22 went from 3 to 2, and R2 from 3 to 1.
- Where the evidence is only one of the short names below, the cause is gone, and the issue's own script was not run again. The reproducers of such scenarios [were](../reviews/attacks-on-lockstep.md).

| short name | test | it shows |
|---|---|---|
| kills | `test_kills_in_a_backward_pass_and_in_a_save_end_with_ddps_weights` | Nobody restarts alone. |
| outage | `test_an_outage_is_waited_out_and_changes_no_result` | Nobody is absent from a step, or takes a copy. |
| faults | `test_every_answer_is_right_and_no_confirmed_save_is_lost` | Nobody is absent from a call or a save. |
| refused | `test_a_ring_that_is_not_in_lockstep_is_refused_with_the_upgrade_step` | Collectives and saves need lockstep. |
| kept | `test_the_last_three_files_that_other_runs_wrote_are_kept` | A save keeps what it replaces of another run. |
| no patch | `test_importing_every_module_patches_nothing` | No file operation is hooked. |
| framework kills | `test_a_job_ends_as_under_ddp_with_the_same_kill` | Weights, samples, scores and the names of files are those of stock DDP. |
| own data | `test_a_scripts_own_sampler_or_stream_gives_ddps_batches_after_a_kill` | So they are with the script's own sampler or stream. |

## The verdicts

| id | issue | verdict | evidence |
|---|---|---|---|
| F1 | rank 0's export is missing at exit 0 | 1 | framework kills: every script exports by the rank in its environment, and the others exit 75 when rank 0 dies. |
| F2 | state that only rank 0 keeps is lost | 1 | framework kills, with such an average under Accelerate and Lightning |
| F3 | a save hook's export is overwritten when a worker joins | 1 | framework kills: the hook's files are DDP's. |
| F4 | a key that a hook adds on rank 0 is missing | 1 | framework kills: the resume reads that key. |
| F5 | a stalled writer's own export spoils a later one | 2 | The test of F11 writes a safetensors file too, though with no framework around it. Within a run the writer has no successor: `test_a_pause_of_the_writer_is_waited_out_and_changes_nothing`. |
| F6, F7, F8 | a restart's set-up deletes saves | 2 | `test_a_restarts_set_up_deletes_and_overwrites_what_was_saved` |
| F9, F10 | a restart's set-up overwrites them by its own means | 2 | The test of F6. |
| F11 | a stalled leader writes over a newer file | 2 | `test_a_frozen_rank_0s_own_torch_save_overwrites_that_of_a_later_launch`. Within a run, rank 0 has no successor (outage). |
| F12 | a restarted rank 0 has missed files | 1 | kills |
| F13, F14, F15, F16, F17 | a launch that does not resume overwrites the checkpoint | 1 | Kept, whatever the store knows. The fourth such launch that saves pushes the first file out, and `remove=` removes what it is told to. A script's own `torch.save` is as in the DDP run. |
| F18 | a save before `join` overwrites a checkpoint | 1 | refused |
| F19 | a run goes back to an older checkpoint | 2 | `test_all_go_back_if_only_rank_0_loads_and_it_reads_an_older_checkpoint`. If any worker has read the later one, all raise: `test_a_run_does_not_go_back_to_the_older_checkpoint_of_rank_0`. |
| F20 | a save to a link overwrites its target | 1 | `test_a_name_that_is_a_link_is_refused_before_anything_is_written` |
| F21, F24 | saves through a launch's own link, or another run's | 1 | the same, and `test_a_save_inside_a_linked_folder_keeps_what_another_run_wrote_there` |
| F22 | a torn file is confirmed if the function drops the error of its close, and the disk has room again before it returns | 2 | `test_a_writer_that_drops_the_error_of_its_close_leaves_a_torn_file`, where DDP's script also writes a draft, syncs it and renames it. Only the function sees that error. A short `.npy` file, as the guide's `np.save` would leave, is refused: `test_an_array_that_lacks_its_end_is_not_confirmed_though_the_disk_has_room`. |
| F23 | a warning reaches the script's forks | 1 | `test_a_warning_reaches_the_script_alone_and_not_its_forks` |
| R1 | a replaced run that cannot reach the store goes on saving | 1 | `test_a_replaced_run_that_cannot_reach_the_store_saves_nothing`, `test_with_no_store_a_run_saves_only_while_it_holds_its_lease`. [Two cases](../two-rings.md#a-replaced-runs-saves) are fenced later than the rest. |
| R2 | a forked child's save raises after its parent has failed | 1 | Any forked child's save through a ring raises, and the last file stays: `test_a_forked_childs_save_raises_and_changes_no_file`. The frameworks' saves were not tried from a child. |
| R3 | an empty store knows nothing of a silent run | 1 | `test_newcomers_do_not_replace_a_silent_run_that_the_store_has_forgotten`. A launch that has no sign at all of that run [is a new job](../two-rings.md#what-is-left). |
| R4 | a firewall refuses while the store forgets | 1 | `one_side_of_a_cut_that_refuses_goes_on_though_the_store_forgets`, `test_a_launch_that_a_firewall_refuses_waits_for_a_ring_that_is_cut_off_from_the_store`. Restarted workers: the script `a_namesake_elsewhere_is_no_proof_of_a_death`. |
| R5 | an etcd member has an old disk | 3 | [An assumption](../two-rings.md#what-is-left). `one_side_of_a_cut_goes_on_though_etcd_loses_a_write_and_shows_no_sign` is expected to fail. |
| W1, W12, W13, L1, L12, L13, L14, L22, L30 | calls are mixed or refused after a missed, aborted or interrupted step | 1 | refused, and `test_a_call_that_the_others_do_not_make_ends_the_run` |
| W2, L5 | a lone restart enters the script's next job, or is kept from it | 3 | faults, in lockstep. With `join` it was [wrong in silence](../waits-in-vain.md#a-restart-entered-its-scripts-second-job) until `tests/core/test_jobs_in_a_row.py`. Separate processes outside `ringsum run` still need a job's name each. |
| W3 | an older checkpoint's gradient counts after a dry run | 1 | `test_a_run_does_not_go_back_to_the_older_checkpoint_of_rank_0[after a dry run]` |
| W4 | a step that the script throws away comes back | 1 | `test_a_discarded_step_is_written_off_aloud_and_never_delivered`, and the rest of its file for late and dead workers. A large spike needs no call: `test_a_large_spike_that_the_script_skips_in_silence_does_not_come_back`. |
| W5 | a stream that a global generator shuffles overlaps | 1 | own data, `[transformers-stream]` and `[accelerate-stream]` |
| W6 | a callback's metric has replayed batches | 1 | framework kills, with such a metric |
| W7 | a held iterator keeps a stream's old order | 1 | `test_a_held_look_between_epochs_does_not_fix_the_next_order` |
| W8 | a cycle of NumPy batches repeats the rest of an epoch | 1 | `test_a_cycle_over_the_rest_of_a_resumed_epoch_is_refused[7]` |
| W9 | a cycle lacks a lost worker's samples, or is empty | 1 | No worker is lacking (kills), and an empty cycle is refused (the test of W8, `[10]`). Inside `model.steps()`, `next()` raises, and after a `zip` so does `state_dict()`: `test_a_loop_over_steps_that_an_empty_cycle_has_ended_cannot_save_its_weights`. |
| W10 | stopping at `len(loader)` loses an epoch | 1 | `test_a_loop_that_stops_at_the_loaders_len_loses_no_epoch` |
| W11 | a restart lacks the script's variables; a mean is too small | 2 | `test_a_restart_lacks_an_unsaved_count_a_raised_seed_and_the_lines_after_a_save`. The mean is right: outage compares one with DDP's. |
| W14 | a callback that applies its state at the start is stale | 1 | framework kills, with such a callback |
| W15 | a lost evaluation counts samples twice | 1 | framework kills, in a validation, with a total that no hook clears |
| W16, W17, W18, W20 | a lone restart is given another call's answer | 1 | faults. For W16, framework kills too: Accelerate's script has a key that first comes in a later epoch. |
| W19 | an older Accelerate checkpoint of a last step skips its epoch's end | 1 | One of ace43432 is right: `test_a_checkpoint_from_before_lockstep_resumes_at_its_place[accelerate-last-step-13]`. An earlier one raises: `test_an_accelerate_checkpoint_that_may_lack_its_epochs_end_is_refused`. |
| W21 | in a replica, `RANK` and the default group mean the replica | 1 | `test_in_a_replica[ranks_samplers_and_sums_mean_the_job]` and `[a_separate_launch_is_refused_unless_the_script_knows_of_it]`. With `own_ranks=True` they still do, as under DDP: `test_a_sum_in_one_of_two_separate_launches_covers_only_that_one`. |
| W22 | a restart clones the weights of now | 1 | kills |
| W23 | a validation lacks a lost worker's samples | 1 | framework kills, in a validation. A validation stream was not run again. |
| W24 | a validation is dealt anew, and a kept `len()` is wrong | 1 | framework kills: Accelerate's script keeps that length, and each rank's validated samples are DDP's. |
| W25 | Trainer's count of tokens misscales a gradient | 1 | framework kills, with a loss that has an undivided term |
| W26 | the last epoch lacks batches after a fault | 2 | framework kills: the samples are DDP's. Trainer lacks none. Stock Lightning repeats an epoch's first batches and lacks its last, unless `resume_in_epoch` is on. A resize was not compared with DDP. |
| W27 | a count of the script's own loses an epoch | 1 | `test_a_script_that_counts_epochs_in_secret_cannot_resume_from_a_last_step` |
| W28 | a save between a `break` and the epoch's last lines | 2 | The test of W11. |
| W29 | a script's own sums have spare batches | 1 | A `Loader` that may need them raises when it is made, until the script [says that it knows](../silent-errors-above-the-core.md): `test_a_script_must_say_that_it_knows_of_spare_batches_and_its_sums_are_then_right`, `test_workers_that_may_run_out_are_refused_at_once_until_the_script_knows`. The one exception is DDP's own: `test_a_scripts_own_sum_has_the_batch_that_pads_a_distributed_sampler`. |
| W30 | a warm start is taken for a resume | 2 | From a finished loop's result it raises: `test_a_warm_start_from_a_finished_loops_result_is_refused_and_a_restart_is_not`. From inside the same loop it goes on, with a warning: `test_a_warm_start_under_a_loop_that_resumes_makes_only_the_steps_left`. DDP has no `model.steps(n)`, so [its script has the loop which that stands for](../silent-errors-above-the-core.md#a-warm-start-from-an-optimizer-w30). |
| W31 | a stream with a random order repeats samples | 2 | `test_a_stream_with_a_random_order_repeats_samples_after_a_restart`. We warn, and count it in `lost`. |
| W32 | `seed += 1` gives a resume another order | 2 | The test of W11. |
| W33 | making up for missed epochs raises the seed too far | 1 | ringsum no longer sets the seed: `test_a_worker_gets_the_batches_of_its_distributed_sampler`. |
| W34, W35 | a copy wipes a cache | 1 | No copy is taken (outage). A buffer of fixed size is rank 0's, as under DDP: `test_a_buffer_that_the_forward_pass_changes_is_rank_0s_after_each_step`, `test_a_ranks_own_buffer_stays_if_the_script_wants_no_broadcast`. |
| W36 | `lost` is too small for a worker that is gone | 1 | `test_each_batch_counts_once_and_all_end_together_whichever_step_resumes` |
| W37 | `lost` is too large for a split stream | 1 | These loaders have no `lost` now, and asking for it says so. Own data shows that the batches are right. |
| W38 | one pass over a short step's batches counts repeats | 1 | `test_one_pass_of_all_of_a_short_steps_batches_is_refused_before_a_repeat_counts`. If every batch is repeated equally often, the step is made, and they weigh alike. |
| W39, W40 | a restart keeps its own mask | 1 | kills |
| W41 | after an exception, the next call is taken for a repeat | 1 | `test_a_worker_whose_call_raised_cannot_answer_it_with_its_next` |
| W42 | a weight whose gradient is zero on all moves | 1 | `test_pruned_rows_columns_and_single_weights_stay_as_they_were`, `test_what_is_zero_on_all_sums_to_zero_though_a_residual_and_a_holdback_lie_there`, `test_a_weight_whose_gradient_is_zero_on_all_stays` |
| W43, W44 | a step with no member undoes a clip, or applies a penalty | 1 | outage |
| W45 | unequal micro-batches count alike | 2 | `test_a_sample_of_a_smaller_micro_batch_weighs_more_if_each_loss_is_a_mean`. It needs no fault. |
| L2, L4, L6, L34, L35 | a set-up's harmless deletion or move raises | 1 | no patch |
| L3 | a restart dies of loading the script's own torn save | 2 | `test_a_restart_cannot_load_a_torch_save_in_which_rank_0_died`. With `model.save`, see kills. |
| L7 | a writer waits for ever for a terminated pool | 1 | `test_a_writer_that_waits_for_a_terminated_pool_is_ended_with_its_job`. A job of one worker has nobody to time it out. |
| L8 | a save fails if its function returns a joined thread | 1 | The last save stays, and the error says what to return: `test_what_is_no_future_is_refused`. |
| L9 | a sampler that makes its list late is refused | 1 | own data, `[accelerate-lazy]` and `[lightning-lazy]` |
| L10 | a sampler with its module's generator is refused | 1 | The tests of L9. ringsum no longer draws a pass, and the huge one was not run again. |
| L11 | a worker with a copy raises if its loop changes the state above `allreduce` | 1 | It raises before it counts, and names the change to make: `test_a_restart_whose_loop_changes_the_state_at_its_top_is_refused_before_it_counts` |
| L15 | a buffer that is made late raises `Diverged` | 1 | `test_a_buffer_that_the_forward_pass_changes_is_rank_0s_after_each_step[made late-10]` |
| L16 | replicas are refused for drawing the same batch | 1 | `test_in_a_replica[a_separate_launch_is_refused_unless_the_script_knows_of_it]` is the only refusal left. Inputs are not looked at. |
| L17 | a rank is a subclass of `int` | 1 | framework kills: Trainer's and Lightning's scripts assert its type. |
| L18, L21 | a worker that takes a copy raises | 1 | No copy is taken (the test of a pause). Their own scripts were not run again. |
| L19 | a paused worker's copy differs in a teacher | 1 | outage |
| L20 | no restart if `on_train_start` takes a batch | 1 | framework kills: Lightning's rank 0 takes one there. |
| L23, L24 | a lone restart ends the job, or cannot load | 1 | kills |
| L25 | the job ends if the store restarts while most workers are down | 3 | It survives if a step lies between the two: `test_a_job_survives_most_workers_dying_a_step_after_the_coordinator_has_restarted`. With a store that comes back empty, `test_a_job_survives_restarts_of_most_workers_that_overlap_the_coordinators` is still expected to fail. The job then refuses to step. |
| L26 | a resume from an optimizer under another stop is refused | 1 | On purpose, with the line to write: `test_another_loops_optimizer_does_not_shorten_a_loop_in_silence`. |
| L27, L44 | a run with no checkpoint cannot start again | 1 | `test_a_script_that_dies_in_its_own_first_checkpoint_starts_again` |
| L28 | a rank's own sampler repeats batches on other workers | 2 | `test_a_ranks_own_slice_repeats_samples_after_a_resume_on_more_workers`. We warn, and count it in `lost`. It now also holds for samplers with a `rank`, as lhotse's, which ace43432 probed and resumed exactly. |
| L29 | a slow first worker loads what the others have saved | 1 | No step is made without it (outage). |
| L31, L32 | restarts during the set-up wait for one another | 1 | faults |
| L33 | a worker that is away when the job ends raises | 1 | Its model is not the last, so that is right: `test_a_worker_that_is_catching_up_is_told_that_the_job_has_finished` |
| L36 | a whole draft blocks later saves on a disk with room for two | 3 | Not if its name holds a save: `test_a_whole_draft_of_a_preempted_run_blocks_no_later_save`. `test_a_whole_draft_of_a_new_name_blocks_no_later_save` is expected to fail. Nothing is lost, and the log names the draft. Kept files take room too. |
| L37 | a full etcd is not named | 1 | `test_a_join_that_times_out_on_a_full_etcd_says_so` |
| L38 | a restart that comes after the job's end waits out `join_timeout` | 3 | Nothing tells it from the next job's first worker. Its log and its error say that the run has finished, and nothing is lost. `test_a_restart_that_comes_after_the_end_does_not_wait_out_join_timeout` is expected to fail. |
| L39 | `fit()` times out after a `test()` has lost a worker | 1 | framework kills, in a validation: all exit 75 at the loss. Its own script was not run again. |
| L40 | a warning kills a bash that has an exit trap | 1 | The test of F23, behind that shell and behind two. |
| L41 | a helper that handles the warning keeps its worker | 1 | `test_a_script_saves_though_all_in_front_of_it_die_of_the_signal_before_the_launcher_has_it` |
| L42 | such a helper holds the launcher | 1 | The tests of F23 and L41. |
| L43 | an inner shell has SIGTERM first | 1 | The test of L41, behind two shells. |
| L45 | a requeue waits for the old rendezvous | 1 | `a_requeued_job_does_not_wait_for_the_host_of_an_earlier_generation` |
| L46 | a restart lists no write-off for a rollback before its first gradient | 1 | `test_a_restart_whose_first_load_is_a_rollback_lists_its_write_off`. It is listed [with the next round](../waits-in-vain.md#smaller-ones). |
| L47 | an interrupted leave repeats its flush | 3 | [No fix was tried](bugs/an-interrupted-leave-repeats-the-flush.md). It costs time, and no answer is wrong. |
| L48 | a write-off is announced for a step that never counted | 3 | It is as meant. A dead worker's file cannot tell whether its last step committed, so the next run announces the possible loss. |
| L49 | a mild spike before step 100 is flushed late | 1 | `so_it_is_across_the_hundredth_step_with_a_view_change` |
| L50 | a large blocked ring reads the store often | 1 | `a_large_ring_that_stays_blocked_reads_the_store_under_ten_times_a_second` |
| L51 | a first member that nobody hears evicts a healthy one | 1 | `a_member_that_nobody_hears_does_not_write_out_a_healthy_one` |
| L52 | a buffer that is a `conj()` view raises | 1 | `test_a_buffer_may_be_a_conjugates_view_or_expanded` |
| seed 90000 | a short last step's gradient differs | 1 | The audit's judge gives no weight to a worker that has any repeat. With each real batch counted, every gradient is plain PyTorch's. `test_a_short_last_step_of_unequal_workers_counts_each_batch_alike`, `test_a_short_step_whose_passes_are_repeated_is_refused_before_it_counts`. |
| seed 90003 | a load ends an epoch unseen | 1 | The judge trips on a resume from an epoch's last step, which gives that epoch again, as documented. With that allowed, all samples and weights are right. `test_a_load_on_fewer_workers_ends_no_epoch_unseen_whichever_step_saved`. |
| new | running statistics see a short step's repeats | 1 | Seed 90000 showed it. `test_running_statistics_have_no_repeat_of_a_short_step` |
