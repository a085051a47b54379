# Tests of collectives, saves and replicas after the redesign

## Moved to tests/core

All now join in lockstep. Their sizes and limits are as they were.

| was | is | what changed or went, and why |
|---|---|---|
| `test_collectives.py` | the same name | Exact answers, large parts and the long barrier are as they were. A death, a timeout, a differing call and a missing call now end the run on all. The tests of skipped, evicted, leaving, replaying and restarted workers, of a moving leader and of the 256 MB limit went with those mechanisms. |
| `test_saving.py` | the same name | Tests that save over a file of the test's own now expect the kept file. The 15 tests of following links and of marks became one refusal, and one save inside a linked folder. Differing paths raise on all. A writer that hangs no longer keeps a draft. The tests of a lost or idle rank 0 and of a passed worker went. The full disk's `model` case went with `lone_saves`. One test of a background write was a duplicate. |
| its writer that is lost at any point | `test_replaced_runs.py` | The same sweep, but the next run saves in place of the next worker. A merge must now be whole at each point too. |
| `test_doubtful_saves.py` | `test_saving.py` | Three moved. All workers now declare the result, and not rank 0 alone. The kill in a merge is in the sweep above. Calls after an interrupted save, and those of skipped workers, went. |
| `test_spared_saves.py` | `test_saving.py` | Two moved; a merge now goes through the link and not to it. Four on who must resume went. launcher.md has those on signals. |
| `test_replaced_runs.py` | the same name | A real later generation replaces the run, in place of a mock. The expected failure on removals now passes. Two tests of a new writer in one run went. |
| `test_folders_in_place.py` | `test_switches.py` | The save over a link is refused now, and `integrations.folders` is gone. |
| `test_background_saves.py` | the same name | The expected failure on a joined thread went, since that refusal is meant. |
| `test_limits_of_mends.py` | `test_background_saves.py` | The terminated pool now has two workers, and expects both to exit. Two tests of guarding a set-up went. |
| `test_run_boundaries.py` | the same name | Five tests of who must resume and two of collectives outside lockstep went. The frozen script makes no collective. One expected failure now passes. |
| `test_broken_promises.py` | | `test_switches.py` already dies at every rename. The returned member's collective went. |

## Removed with their mechanisms

| mechanism | files |
|---|---|
| repeating or replaying a collective | `test_aborted_collectives.py`, `test_calls_from_one_loop.py`, `test_retries.py` |
| giving a lone restart the set-up's answers | `test_overlapping_launches.py`, `test_restarts_in_unmarked_places.py`, `test_set_up_that_is_given_up.py` |
| guarding files from a restart's set-up | `test_kept_saves.py`, `test_restarts_after_the_end.py`, `test_restored_stores.py` |
| the store's record of who must resume, and of command lines | `test_saves_before_a_resume.py`, `test_jobs_in_a_row.py` |

Four tests in those files needed no collective, and are in `tests/core/test_retried_calls.py`: three on half a copy, and one on gradients that overflow.

## The backend and replicas

| was | is | what changed or went, and why |
|---|---|---|
| `test_backend.py` | the same | More calls are compared with Gloo, whose group now meets in a file, since two stores on one port race. Subgroups and DDP are no longer refused. A death and a timeout end the job. |
| `test_replica_parity.py` | `tests/replicas` | The same cases and tolerances, in one group of all the processes. The scaler is named. |
| `test_replica_jobs.py` | `test_replica_faults.py`, `test_released_replicas.py`, `test_replica_habits.py` | Kills, freezes and torchrun restart the job, which must match plain PyTorch within the same 1e-4. Replay, copies and `leave()` went, as did the refusals that probed samplers. A resume of ZeRO now knows its step, and is refused only under another stop. |
| the lab's `replica_workload` and its checks of shards | `benchmarks/replicas/faults.py` | It needed the job to outlive a replica. Every step must now give every process the bits of an unbroken run. Kills at the ring's named stages became kills after a random delay. |
| `test_replica_saves.py` | `tests/replicas` | A kill at each stage leaves one whole save, in place of another replica's writing it. A frozen writer is in `test_replaced_runs.py`. The cases that needed a patch of `torch.save` went. |
| `test_replica_habits.py`, `test_replica_clones.py` | `tests/replicas` | The cases of restarts, replay, leaders, the job's verdict, inputs' digests and the patched `torch.distributed` went. So did those of a process that waits in Gloo while another waits in ringsum, which is now a late replica, and of a step of no weight. |
| `test_a_closed_replica_is_freed.py` | `a_closed_model_is_freed` | It watches the weights, since nothing looks for a scaler now. |
| the Slurm script of docs/replicas.md in `test_snippets.py` | | That script is gone. The guide's other snippets now run. |
