# The tests of `join` and its ring

## Moved to tests/core

`test_bad_input`, `test_forks`, `test_history`, `test_interrupts`, `test_jax_example`, `test_last_commit`, `test_last_members`, `test_leaks`, `test_leaving`,
`test_membership`, `test_progress`, `test_returning_workers`, `test_set_up_of_a_state`, `test_skipping`, `test_state_transfer` and `test_timeline` keep their names.
`test_checkpoints` is now `test_ring_checkpoints`, and `test_small_numbers_and_limits` is `test_limits`. Shared helpers went to `relay.py` and `copied_models.py`.

## Changed

| test | change, and why |
|---|---|
| `test_a_ring_at_min_workers_flushes_for_a_leaver_and_then_waits_for_a_newcomer` | It expected True after two steps, which was the bug. It now gives a timeout of 10 s, and expects the flush, False and a warning. |
| `test_a_restart_does_not_repeat_a_change_at_the_top_of_the_loop` | [That loop is now refused](../../splitting-the-ring.md). It is merged with `test_with_catch_up_such_a_restart_is_refused_before_it_counts` into `test_a_restart_whose_loop_changes_the_state_at_its_top_is_refused_before_it_counts`. |
| `test_a_death_is_noticed_and_frees_the_residual_though_a_child_lives` | It waits for the file's lock, where it tried once. On a busy Linux 7.3 the lock outlived `waitpid` by some milliseconds in 6 of 16 runs, and in 7 of 16 at ace43432. A child that held it would never let go. |
| `test_a_misspelt_option_is_refused_and_a_former_name_still_works` | Now `..._gives_the_new_one`. `patience` has become a setting of lockstep. |
| `test_a_restart_that_finds_only_an_evicted_worker_does_not_blame_the_store` | A step evicts the frozen worker, where a collective did. That needs `min_workers=1`. |
| `test_a_collective_goes_on_without_a_worker_that_closed_and_whose_machine_is_gone` | Now `test_a_step_goes_on_...`, with the same fault. |
| `test_a_checkpoint_is_refused_while_an_interrupted_call_has_left_half_a_copy` | It has lost its `Collectives.save`, which such a ring no longer has. |
| `test_an_interrupted_join_that_is_freed_late_leaves_the_next_ones_residual` | The interrupt strikes where the `Ring` is made, since the hook that it used is gone. |
| three tests that called `_reload()` | They call `take_copy()`. |
| the simulator's check that a leaver's flush comes within three sums | It counts from the end of [the leaver's stay](../../a-leaver-that-is-needed.md). A new script bounds that stay. |

## Removed

Collectives no longer go on without a worker, and are not replayed or repeated. `test_collectives.py` has their faults in lockstep.

- From `test_last_members`: `test_a_worker_that_wakes_between_steps_returns_to_a_short_view_and_outlives_it`, `test_a_worker_that_wakes_after_a_short_views_death_is_given_its_answers`,
  `test_a_restart_hears_what_the_lost_members_were_told_and_then_sums_and_saves`, `test_a_short_view_is_not_taken_from_a_member_that_lives_behind_a_firewall` and
  `test_a_restart_finds_the_top_of_the_loop_past_calls_that_nobody_had_come_to`.
- From `test_progress`: `test_a_ring_at_min_workers_gets_through_a_collective_without_a_silent_member`, `test_a_collective_goes_on_without_a_member_that_can_open_no_connection` and
  `test_a_collective_whose_members_cannot_agree_raises_after_its_timeout`.
- From `test_interrupts`: `test_collectives_that_are_interrupted_as_they_start_raise_the_interrupt`, `test_an_interrupted_collective_is_not_taken_for_the_next` and
  `test_a_mean_waits_for_a_worker_whose_interrupted_gradient_counted`.
- `test_a_ring_refuses_a_second_collectives` guarded the log of a set-up, which is gone.
- `test_flags_and_small_numbers_are_summed_without_wrapping` is covered by `test_a_reduction_of_any_dtype_neither_wraps_nor_overflows`.

All of `test_plain_numpy_scripts` has gone:

| tests | why |
|---|---|
| `test_a_saved_link_is_replaced_though_its_target_has_been_removed`, `test_a_saved_link_leaves_the_last_ones_target_as_it_is` | A save refuses a link: `test_a_name_that_is_a_link_is_refused_before_anything_is_written`. |
| `test_a_slow_save_is_waited_for_with_no_timeout` | Covered by `test_a_writer_is_waited_for_beyond_the_step_timeout`. |
| `test_a_mean_after_catch_up_is_not_given_that_of_the_step_which_it_missed`, `test_a_call_that_is_left_out_after_a_missed_step_is_an_error`, `test_the_call_after_a_missed_step_may_be_from_another_line`, `test_a_restart_may_go_back_to_its_loops_top_after_a_stale_gradient` | Collectives are not replayed. |
| `test_a_first_worker_may_delete_a_file_once_it_has_made_a_step`, `test_a_restart_may_delete_its_own_log_while_the_job_runs`, `test_a_restart_deletes_no_save_of_a_job_that_is_named_by_an_argument`, `test_the_next_job_may_move_a_save_of_one_that_is_named_by_an_argument`, `test_nor_once_that_job_has_ended` | Nothing hooks a script's file operations. |
| `test_a_run_that_leaves_and_exits_cleanly_has_finished`, `test_a_run_that_leaves_and_exits_with_an_error_has_not_finished` | The store no longer records who must resume. |
