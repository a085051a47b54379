# A restart takes the job's folder for a scratch folder, and deletes a checkpoint there

**Fixed.** It came with [the fix for scratch folders](speechbrain-restart-dies-on-a-scratch-folder.md), and a tester of that fix found it.

**How it showed.** A restarted rank 0 made `out`, which was not there yet, and copied a file to `out/model.pt`. The live worker then wrote its own checkpoint under that name, not with `save`.
The restart's `rmtree` deleted it, 3 times of 3. It is spared if the folder was there before, and without that fix.

**Cause.** `_is_scripts_checkpoint` goes by the names that this process has made, though another may have written there since.

**Fix.** Only a folder from `tempfile.mkdtemp` is excused, whose name no other process knows.

**A tester of this fix found** that a restart now died on a checkpoint in a subfolder of its temporary folder. That is excused too (`test_a_restart_may_clear_a_checkpoint_deep_in_its_temporary_folder`).

**Test.** `test_a_restart_spares_a_checkpoint_that_has_replaced_a_file_that_it_made`.

That tester also found that the deletion still happened if the restart had put that name there by `torch.save` or a rename. It now goes by the file that it wrote, and not the name
(`test_a_restart_removes_a_checkpoint_that_it_renamed_only_while_that_is_its_own`).

**Cost.** A restart dies if its set-up copies or unpacks a checkpoint into a folder with a fixed name, and then removes it. No hook hears when such a write ends, so that file cannot be told from one that
the job has written since. `test_a_restart_may_clear_a_checkpoint_that_it_has_unpacked_under_a_fixed_name` is expected to fail.

**Attacked.** Knowing a restart's checkpoint by its file was read by a second tester, who reran the first one's cases and found nothing. An inode that is used again does not pass, since the time of the write counts too.
