# The launcher's tests

| test | what became of it |
|---|---|
| `test_launcher.py`, `test_launcher_endings.py` | Moved to `tests/launch`. |
| `test_the_exit_code_is_the_jobs_own_verdict`, `test_a_numpy_script_that_raises_after_the_last_step_is_not_excused`, `test_nor_is_one_that_catches_its_exception...` | The verdict of a script's last step is gone. `test_a_lost_worker_is_excused_only_if_the_rest_finish_the_job` has the rule that replaced it. |
| The seven tests of `test_launcher_endings.py` that used `warned`, and the seven on signals in `test_spared_saves.py`; six were expected failures | Their scripts never joined a job, and the launcher no longer [guesses which process is the script](../signals-through-shells.md). `test_scripts_behind_shells.py` has the same fronts and signals around a script that joins, and none is expected to fail. |
