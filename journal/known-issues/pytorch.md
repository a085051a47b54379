# Known issues of the wrapper and the loader

Verdict 1: the right result, or an error before any damage. 2: the script's own order, and plain DDP does the same. 3: still open. The verdicts are model-labelled.

Each verdict 2 names a test of `tests/differential/test_careless_scripts.py`. It runs one script under torchrun with the same fault, on DDP and on the wrapper, and finds the same harm.

*Kills* is `test_kills_in_a_backward_pass_and_in_a_save_end_with_ddps_weights`, and *outage* is `test_an_outage_is_waited_out_and_changes_no_result`.
They show that nobody restarts alone, is absent or takes a copy. Where they are the only evidence, the issue's cause is gone, and its own script was not run again.

| id | issue | verdict | evidence |
|---|---|---|---|
| F11 | a stalled leader writes over a newer file | 2 | `test_a_frozen_rank_0s_own_torch_save_overwrites_that_of_a_later_launch`. Within a run, rank 0 has no successor (outage). |
| F12 | a restarted rank 0 has missed files | 1 | kills |
| F19 | a run goes back to an older checkpoint | 2 | `test_all_go_back_if_only_rank_0_loads_and_it_reads_an_older_checkpoint`. If any worker has read the later one, all raise: `test_a_run_does_not_go_back_to_the_older_checkpoint_of_rank_0`. |
| W3 | an older checkpoint's gradient counts after a dry run | 1 | `test_a_run_does_not_go_back_to_the_older_checkpoint_of_rank_0[after a dry run]` |
| W7 | a held iterator keeps a stream's old order | 1 | `test_a_held_look_between_epochs_does_not_fix_the_next_order` |
| W8 | a cycle of NumPy batches repeats the rest of an epoch | 1 | `test_a_cycle_over_the_rest_of_a_resumed_epoch_is_refused[7]` |
| W9 | a cycle lacks a lost worker's samples, or is empty | 3 | No worker is lacking (kills), and an empty cycle is refused (the same test, `[10]`). Inside `model.steps()` it only warns: `test_a_cycle_that_a_resume_has_left_empty_is_refused_in_a_loop_over_steps` is expected to fail. |
| W10 | stopping at `len(loader)` loses an epoch | 1 | `test_a_loop_that_stops_at_the_loaders_len_loses_no_epoch` |
| W11 | a restart lacks the script's variables; a mean is too small | 2 | `test_a_restart_lacks_an_unsaved_count_a_raised_seed_and_the_lines_after_a_save`. The mean is right: outage compares one with DDP's. |
| W22 | a restart clones the weights of now | 1 | kills |
| W27 | a count of the script's own loses an epoch | 1 | `test_a_script_that_counts_epochs_in_secret_cannot_resume_from_a_last_step` |
| W28 | a save between a `break` and the epoch's last lines | 2 | The test of W11. |
| W29 | a script's own sums have spare batches | 3 | Now only at an epoch's end. DDP pads with fewer samples. `test_a_scripts_own_sum_over_its_batches_has_each_sample_once` is expected to fail. |
| W30 | a warm start is taken for a resume | 3 | The command line is no longer read. Under the very same stop it remains, and the log gives the step: `test_a_warm_start_under_the_same_stop_makes_all_its_steps` is expected to fail. |
| W31 | a stream with a random order repeats samples | 2 | `test_a_stream_with_a_random_order_repeats_samples_after_a_restart`. We warn, and count it in `lost`. |
| W32 | `seed += 1` gives a resume another order | 2 | The test of W11. |
| W33 | making up for missed epochs raises the seed too far | 1 | ringsum no longer sets the seed: `test_a_worker_gets_the_batches_of_its_distributed_sampler`. |
| W34, W35 | a copy wipes a cache | 1 | No copy is taken (outage). A buffer of fixed size is rank 0's, as under DDP: `test_a_buffer_that_the_forward_pass_changes_is_rank_0s_after_each_step`, `test_a_ranks_own_buffer_stays_if_the_script_wants_no_broadcast`. |
| W36 | `lost` is too small for a worker that is gone | 1 | `test_each_batch_counts_once_and_all_end_together_whichever_step_resumes` |
| W38 | one pass over a short step's batches counts repeats | 3 | It now warns. `test_a_short_last_step_counts_each_batch_once_if_the_script_makes_one_pass_of_them_all` is expected to fail. |
| W39, W40 | a restart keeps its own mask | 1 | kills |
| W42 | a masked weight moves | 1 | `test_a_weight_whose_gradient_is_zero_on_all_stays` |
| W43, W44 | a step with no member undoes a clip, or applies a penalty | 1 | outage |
| W45 | unequal micro-batches count alike | 2 | `test_a_sample_of_a_smaller_micro_batch_weighs_more_if_each_loss_is_a_mean`. It needs no fault. |
| L15 | a buffer that is made late raises `Diverged` | 1 | `test_a_buffer_that_the_forward_pass_changes_is_rank_0s_after_each_step[made late-10]` |
| L19 | a paused worker's copy differs in a teacher | 1 | outage |
| L23, L24 | a lone restart ends the job, or cannot load | 1 | kills |
| L26 | a resume from an optimizer under another stop is refused | 1 | On purpose, with the line to write: `test_another_loops_optimizer_does_not_shorten_a_loop_in_silence`. |
| L28 | a rank's own sampler repeats batches on other workers | 2 | `test_a_ranks_own_slice_repeats_samples_after_a_resume_on_more_workers`. We warn, and count it in `lost`. It now also holds for samplers with a `rank`, as lhotse's, which ace43432 probed and resumed exactly. |
| L29 | a slow first worker loads what the others have saved | 1 | No step is made without it (outage). |
| L52 | a buffer that is a `conj()` view raises | 1 | `test_a_buffer_may_be_a_conjugates_view_or_expanded` |
| seed 90000 | a short last step's gradient differs | 1 | The audit's judge gives no weight to a worker that has any repeat. With each real batch counted, every gradient is plain PyTorch's. `test_a_short_last_step_of_unequal_workers_counts_each_batch_alike`, `test_a_short_step_whose_passes_are_repeated_is_refused_before_it_counts`. |
| seed 90003 | a load ends an epoch unseen | 1 | The judge trips on a resume from an epoch's last step, which gives that epoch again, as documented. With that allowed, all samples and weights are right. `test_a_load_on_fewer_workers_ends_no_epoch_unseen_whichever_step_saved`. |
| new | running statistics see a short step's repeats | 3 | Seed 90000 shows it. The repeats' gradients are ignored, but BatchNorm has seen those batches twice. ace43432 undid that with hooks on every layer. |

Both seeds were run again, with `scaler=`, `is_whole=` and the backend's `ringsum://`, and with freezes, stalls and kills of the whole job. The audit's lone restarts cannot happen in lockstep.
Both still fail under the audit's own judge, and pass with the two corrections above.
