# A restart died of loading an unfinished folder

**How it showed.** A leader died in its first save, and each of its restarts found the folder and failed to load it
(`restart_trips_on_unfinished_save`).

**Cause.** The folder was written in place. A restarted script's load is ignored only after it has been made.

**Fix.** With `model.save` a folder appears whole or not at all, and the reproducer was run so. **Open** for a script
that writes its own folder: it must load only `if not model.ring.joined_late`. Its failure is aloud, and costs only that
replica.

**Test.** `a_restart_finds_no_unfinished_save_and_all_its_processes_end_well` in `tests/pytorch/test_replica_saves.py`.
The open part is `test_a_restart_survives_an_unfinished_folder_of_the_scripts_own` in
`tests/pytorch/test_replica_habits.py`, which is expected to fail.

**Cost.** None.

**Attack.** The fix was read and its test rerun, and no flaw was found. No other variant was run.
