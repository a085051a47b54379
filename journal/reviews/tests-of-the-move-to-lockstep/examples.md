# The examples' tests

They are in `tests/examples`. Names are given without `test_`.

| at ace43432 | now | why |
|---|---|---|
| `the_demo_loses_a_worker_gets_it_back_and_conserves_the_sum` | The same limit of 1e-5, on 64 sampled values where it had all. It adds a pause, a resume on 5 workers, and each batch once. The restart is at step 30, and was at 40. | The demo trains with `Job`, which shows no residuals. A pause flushes them. |
| `the_example_learns_on_two_workers_through_a_restart` | The same kill at step 10, 160 batches, and limit of 3.0. | `--steps` became `--batches`, and the clips are drawn with the job's seeds. |
| `the_forms_differ_in_..._lines_which_the_guide_shows` | Removed. | A port to `Job` is no patch of a few lines. |
| `at_32_bits_it_saves_what_ddp_saves` | The same 3 workers, 2 epochs and 1e-3. `recipe_alike.py` gives both forms the same batches and dropout, and no worker is bypassed. It compares the steps of periodic saves in place of file names. It adds decode.py and `--start-from`. | `Job` seeds dropout by the batch, and lhotse's order depends on the number of ranks. Without the same batches, weights differed by 0.012. |
| `it_survives_a_kill_of_rank_0_a_freeze_and_a_resume_on_fewer_workers` | The same faults, in the same order. A rollback takes the place of deleting files. | |

New: `a_folder_of_the_scripts_own_checkpoints_is_not_taken_for_a_new_one` and `whispers_word_error_rate_falls_through_a_kill`.
The second failed twice before it was committed, and its workload changed. Its limit did not. See [the examples on `Job`](../../examples-on-job.md).
