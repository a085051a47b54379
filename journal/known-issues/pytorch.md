# Known issues of the wrapper and the loader

Verdict 1: the right result, or an error before any damage. 2: the script's own order, and plain DDP does the same. 3: still open. The verdicts are model-labelled.

*The DDP run* was one script on Gloo, under `torchrun --nproc-per-node 2 --max-restarts 1`, with three epochs. It broke out of the second at its last batch, saved, and rank 1 was killed.

*Kills* is `test_kills_in_a_backward_pass_and_in_a_save_end_with_ddps_weights`, and *outage* is `test_an_outage_is_waited_out_and_changes_no_result`.
They show that nobody restarts alone, is absent or takes a copy. Where they are the only evidence, the issue's cause is gone, and its own script was not run again.

| id | issue | verdict | evidence |
|---|---|---|---|
| F11 | a stalled leader writes over a newer file | 3 | Within a run, rank 0 has no successor (outage). A frozen rank 0 of a replaced run can still finish its own `torch.save`. DDP was not run with that fault. `model.save` is fenced. |
| F12 | a restarted rank 0 has missed files | 1 | kills |
| F19 | a run goes back to an older checkpoint | 2 | If any worker has read the later one: `test_a_run_does_not_go_back_to_the_older_checkpoint_of_rank_0`. If none has: in the DDP run, all took the older weights that rank 0 alone had loaded. |
| W3 | an older checkpoint's gradient counts after a dry run | 1 | `test_a_run_does_not_go_back_to_the_older_checkpoint_of_rank_0[after a dry run]` |
| W7 | a held iterator keeps a stream's old order | 1 | `test_a_held_look_between_epochs_does_not_fix_the_next_order` |
| W8 | a cycle of NumPy batches repeats the rest of an epoch | 1 | `test_a_cycle_over_the_rest_of_a_resumed_epoch_is_refused[7]` |
| W9 | a cycle lacks a lost worker's samples, or is empty | 3 | No worker is lacking (kills), and an empty cycle is refused (the same test, `[10]`), but not inside `model.steps()`: `test_a_cycle_that_a_resume_has_left_empty_is_refused_in_a_loop_over_steps` is expected to fail. |
| W10 | stopping at `len(loader)` loses an epoch | 1 | `test_a_loop_that_stops_at_the_loaders_len_loses_no_epoch` |
| W11 | a restart lacks the script's variables; a mean is too small | 2 | The DDP run lost its unsaved counter. The mean: outage compares one with DDP's. |
| W22 | a restart clones the weights of now | 1 | kills |
| W27 | a count of the script's own loses an epoch | 1 | `test_a_script_that_counts_epochs_in_secret_cannot_resume_from_a_last_step` |
| W28 | a save between a `break` and the epoch's last lines | 2 | The DDP run's scheduler made 2 of its 3 steps. |
| W29 | a script's own sums have spare batches | 3 | Now only at an epoch's end. DDP pads with fewer samples. `test_a_scripts_own_sum_over_its_batches_has_each_sample_once` is expected to fail. |
| W30 | a warm start is taken for a resume | 3 | The command line is no longer read. Under the very same stop it remains: `test_a_warm_start_under_the_same_stop_makes_all_its_steps`. |
| W31 | a stream with a random order repeats samples | 2 | The DDP run's two streams gave 73 and 76 of their 100 samples. We warn, and count it in `lost`. |
| W32 | `seed += 1` gives a resume another order | 2 | The DDP run ended with seed 1 in place of 3. All workers now have the same one. |
| W33 | making up for missed epochs raises the seed too far | 1 | ringsum no longer sets the seed: `test_a_worker_gets_the_batches_of_its_distributed_sampler`. |
| W34, W35 | a copy wipes a cache | 1 | No copy is taken (outage). A buffer of fixed size is rank 0's, as under DDP: `test_a_buffer_that_the_forward_pass_changes_is_rank_0s_after_each_step`, `test_a_ranks_own_buffer_stays_if_the_script_wants_no_broadcast`. |
| W36 | `lost` is too small for a worker that is gone | 1 | `test_each_batch_counts_once_and_all_end_together_whichever_step_resumes` |
| W38 | one pass over a short step's batches counts repeats | 3 | It now warns. `test_a_short_last_step_counts_each_batch_once_if_the_script_makes_one_pass_of_them_all` is expected to fail. |
| W39, W40 | a restart keeps its own mask | 1 | kills |
| W42 | a masked weight moves | 1 | `test_a_weight_whose_gradient_is_zero_on_all_stays` |
| W43, W44 | a step with no member undoes a clip, or applies a penalty | 1 | outage |
| W45 | unequal micro-batches count alike | 3 | `test_the_samples_of_unequal_micro_batches_weigh_alike` is expected to fail. |
| L15 | a buffer that is made late raises `Diverged` | 1 | `test_a_buffer_that_the_forward_pass_changes_is_rank_0s_after_each_step[made late-10]` |
| L19 | a paused worker's copy differs in a teacher | 1 | outage |
| L23, L24 | a lone restart ends the job, or cannot load | 1 | kills |
| L26 | a resume from an optimizer under another stop is refused | 1 | On purpose, with the line to write: `test_another_loops_optimizer_does_not_shorten_a_loop_in_silence`. |
| L28 | a rank's own sampler repeats batches on other workers | 3 | It now holds for samplers with a `rank` too, as lhotse's. We warn, and count it in `lost`. |
| L29 | a slow first worker loads what the others have saved | 1 | No step is made without it (outage). |
| L52 | a buffer that is a `conj()` view raises | 1 | `test_a_buffer_may_be_a_conjugates_view_or_expanded` |
| seed 90000 | a short last step's gradient differs | 1 | Its case is 5 ranked workers with 3 micro-batches, and interrupts. The audit's judge gives no weight to a worker that has any repeat, where the guide promises DDP's short step. `test_a_short_last_step_of_unequal_workers_counts_each_batch_alike`, `test_a_short_step_whose_passes_are_repeated_is_refused_before_it_counts`. |
| seed 90003 | a load ends an epoch unseen | 1 | Its case is `lengths=` on 4 and then 3 workers. `test_a_load_on_fewer_workers_ends_no_epoch_unseen_whichever_step_saved` loads every step's state. The judge also trips on a resume from a last step, which rightly gives that epoch again. |

The audit itself restarts workers alone, and so cannot run in lockstep. Its two seeds were judged from their settings and its code.
