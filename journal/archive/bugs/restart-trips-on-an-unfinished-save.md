# A restart died of loading an unfinished folder

**Fixed** for a load of the job's own state after wrapping. **Given up** for the other loads below, which fail aloud and
cost only that replica.

**How it showed.** A leader died in its first save, and each of its restarts found the folder and failed to load it
(`restart_trips_on_unfinished_save`).

**Cause.** The folder was written in place. A restarted script's load was ignored only after it had been made.

**Fix.** With `model.save` a folder appears whole or not at all. For a folder of the script's own, `replicas/loading.py`
ignores a failure of `torch.distributed.checkpoint.load` in the set-up of a replica that has been given the job's model.
It does so only if that copy replaces all that was to be loaded: weights, optimizers, schedulers, `ringsum_state` and
what is tracked. A load that would also fill a variable of the script's, or another model, still raises, since to go on
without those would be silently wrong. So does one before wrapping, when nobody knows yet that the job is running: the
same failure in a job that resumes must raise, and the script may be waiting to catch it. `torch.load` has nothing to
return in place of the file. `test_a_restart_survives_an_unfinished_folder_that_it_loads_before_wrapping` is expected to fail.

**Test.** `test_a_restart_survives_an_unfinished_folder_of_the_scripts_own` and
`a_restart_is_excused_only_a_load_of_what_it_was_given` in `tests/pytorch/test_replica_habits.py`;
`a_restart_finds_no_unfinished_save_and_all_its_processes_end_well` in `tests/pytorch/test_replica_saves.py`.

**Cost.** A restarted replica imports `torch.distributed.checkpoint`, and wraps one private function of it.

**Attack.** The change was only read, and its tests were repeated under load.
