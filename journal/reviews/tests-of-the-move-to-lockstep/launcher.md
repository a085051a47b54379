# The launcher's tests

| test | what became of it |
|---|---|
| `test_launcher.py`, `test_launcher_endings.py` | Moved to `tests/launch`. |
| `test_the_exit_code_is_the_jobs_own_verdict`, `test_a_numpy_script_that_raises_after_the_last_step_is_not_excused`, `test_nor_is_one_that_catches_its_exception...` | The verdict of a script's last step is gone. `test_a_lost_worker_is_excused_only_if_the_rest_finish_the_job` has the rule that replaced it. |
| The seven tests of `test_launcher_endings.py` that used `warned`, and the seven on signals in `test_spared_saves.py`; six were expected failures | Their scripts never joined a job, and the launcher no longer [guesses which process is the script](../../signals-through-shells.md). `test_scripts_behind_shells.py` has the same fronts and signals around a script that joins, and none is expected to fail. |

# The tests of a job's start

| test | what became of it |
|---|---|
| `test_a_run_from_step_0_does_not_follow_an_unfinished_one_that_had_a_checkpoint`, `test_a_requeue_must_resume_a_run_that_saved_and_ended_cleanly_at_its_preemption`, `test_a_replaced_run_does_not_erase_word_of_the_next_ones_checkpoint`, `test_a_restart_of_the_whole_job_does_not_inherit_leave_to_start_over`, `test_no_other_word_gives_leave_to_start_over`, `test_word_of_a_checkpoint_is_put_back_in_a_store_that_has_lost_it`, `test_so_it_is_by_the_member_that_took_it_if_no_watcher_has_learnt_of_it`, `test_so_it_is_if_the_member_that_took_it_has_died`, `test_a_backup_of_a_finished_run_lets_no_launch_overwrite_a_later_runs_save` | Gone with the store's record of who must resume. A `Job` always resumes, and `model.save` keeps a file that its run did not write. |
| `test_a_requeue_with_a_new_secret_ends_the_last_run_and_must_resume_it` | Keeps its first half, for the same reason. |
| `test_a_collective_does_not_wait_for_a_founder_that_has_missed_the_first_model` | Gone: a collective needs lockstep, which evicts nobody. |
| `test_a_worker_that_the_others_await_in_a_collective_is_named` | Its ring is in lockstep. |
| `test_a_join_that_times_out_on_a_full_etcd_says_so` | No longer expected to fail. |
| `one_side_of_a_cut_that_refuses_goes_on_though_the_store_forgets` | No longer expected to fail. Its small side has a spare in place of a collective, and each worker a machine. |
| The simulator's wide schedules | Stricter: refusals and a forgetful store are now drawn together. |
| The simulator's check of recovery | **Laxer, with the promise:** it excuses a ring that blocks aloud when most members are gone for good, and no worker has their names or machines. One of 46,000 schedules, seed 8590040237, is such. See [two rings](../../two-rings.md). |

# A second reader's verdict

A model that wrote none of these changes compared the tests with ace43432's, so this is model-labelled. Nothing needed restoring.

- The tests of shells cover every old front, with both signals, and are stricter.
- The test of exit codes keeps the case of a finisher that fails afterwards. Its case for rank 0 went with that mechanism.
- The tests of who must resume, and of a collective outside lockstep, went with theirs. The rest keep their limits.
- Every test that has gone from the launcher's and the start's files is listed above. The simulator's schedules were not compared.
