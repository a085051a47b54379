# A restart takes the job's folder for a scratch folder, and deletes a checkpoint there

**Fixed.** It came with [the fix for scratch folders](speechbrain-restart-dies-on-a-scratch-folder.md), and a tester of that fix found it.

**How it showed.** A restarted rank 0 made `out`, which was not there yet, and copied a file to `out/model.pt`. The live worker then wrote its own checkpoint under that name, not with `save`.
The restart's `rmtree` deleted it, 3 times of 3. It is spared if the folder was there before, and without that fix.

**Cause.** `_is_scripts_checkpoint` goes by the names that this process has made, though another may have written there since.

**Fix.** Only a folder from `tempfile.mkdtemp` is excused, whose name no other process knows.

**A tester of this fix found** that a restart now died on a checkpoint in a subfolder of its temporary folder. That is excused too (`test_a_restart_may_clear_a_checkpoint_deep_in_its_temporary_folder`).

**Test.** `test_a_restart_spares_a_checkpoint_that_has_replaced_a_file_that_it_made`.
