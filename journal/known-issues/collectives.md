# Known issues of collectives, saves and replicas

Verdict 1: the right result, or an error before any damage. 2: the script's own order, and plain DDP does the same. 3: still open. The verdicts are model-labelled.

*The DDP run* was one script on Gloo, under `torchrun --nproc-per-node 2 --max-restarts 1`. Its set-up cleared its folder and wrote a first `best`. Rank 0 saved, and was then killed inside a `torch.save`.
The restart deleted the checkpoint, overwrote `best`, and could not load the torn file.

*Faults* is `test_every_answer_is_right_and_no_confirmed_save_is_lost`, which shows that nobody restarts alone or is absent from a call. *Kept* is `test_the_last_three_files_that_other_runs_wrote_are_kept`.
*Refused* is `test_a_ring_that_is_not_in_lockstep_is_refused_with_the_upgrade_step`. *No patch* is `test_importing_every_module_patches_nothing`.
Where these are the only evidence, the issue's cause is gone, and its own script was not run again.

| id | issue | verdict | evidence |
|---|---|---|---|
| F6, F7, F8 | a restart's set-up deletes saves | 2 | the DDP run |
| F9, F10 | a restart's set-up overwrites them by its own means | 2 | the DDP run |
| F13, F14, F15, F16, F17 | a launch that does not resume overwrites the checkpoint | 1 | Kept, whatever the store knows. The fourth such launch that saves pushes the first file out, and `remove=` removes what it is told to. A script's own `torch.save` is as in the DDP run. |
| F18 | a save before `join` overwrites a checkpoint | 1 | refused |
| F20 | a save to a link overwrites its target | 1 | `test_a_name_that_is_a_link_is_refused_before_anything_is_written` |
| F21, F24 | saves through a launch's own link, or another run's | 1 | the same, and `test_a_save_inside_a_linked_folder_keeps_what_another_run_wrote_there` |
| F22 | a torn file is confirmed if the function drops the error of its close, and the disk has room again before it returns | 3 | `test_a_full_disk_fails_a_save_whose_function_drops_the_error_of_its_close[freed]` is still expected to fail. The function is given a path, so ringsum cannot see that close. |
| R1 | a replaced run with no store removes what the next has resumed from | 1 | `test_with_no_store_nothing_is_removed_until_it_answers`. It can still add names, and put a later save of its own over one of its own. |
| R2 | a forked child's save raises after its parent has failed | 3 | A save through a ring now raises in any forked child, before it changes a file. That was run once, and has no test. The frameworks' saves from a child were not tried here. |
| W1, W12, W13, L1, L12, L13, L14, L22, L30 | calls are mixed or refused after a missed, aborted or interrupted step | 1 | refused, and `test_a_call_that_the_others_do_not_make_ends_the_run` |
| W2, L5 | a lone restart enters the script's next job, or is kept from it | 1 | faults |
| W16, W17, W18, W20 | a lone restart is given another call's answer | 1 | faults |
| W21 | in a replica, `RANK` and the default group mean the replica | 1 | `test_in_a_replica[ranks_samplers_and_sums_mean_the_job]` and `[a_separate_launch_is_refused_unless_the_script_knows_of_it]`. With `own_ranks=True` they still do, and nothing checks their use. |
| W41 | after an exception, the next call is taken for a repeat | 1 | `test_a_worker_whose_call_raised_cannot_answer_it_with_its_next` |
| L2, L4, L6, L34, L35 | a set-up's harmless deletion or move raises | 1 | no patch |
| L3 | a restart dies of loading the script's own torn save | 2 | The DDP run. With `model.save`: `test_in_a_replica[a_kill_in_a_save_leaves_the_old_checkpoint_or_the_new ...]`. |
| L7 | a writer waits for ever for a terminated pool | 1 | `test_a_writer_that_waits_for_a_terminated_pool_is_ended_with_its_job`. A job of one worker has nobody to time it out. |
| L8 | a save fails if its function returns a joined thread | 1 | The last save stays, and the error says what to return: `test_what_is_no_future_is_refused`. |
| L16 | replicas are refused for drawing the same batch | 1 | `test_in_a_replica[a_separate_launch_is_refused_unless_the_script_knows_of_it]` is the only refusal left. Inputs are not looked at. |
| L27, L44 | a run with no checkpoint cannot start again | 1 | `test_a_script_that_dies_in_its_own_first_checkpoint_starts_again` |
| L31, L32 | restarts during the set-up wait for one another | 1 | faults |
| L36 | a whole draft blocks later saves on a disk with room for two | 3 | `test_a_whole_draft_of_a_preempted_run_blocks_no_later_save` is still expected to fail. Nothing is lost, and the log names the draft. Kept files take room too. |
