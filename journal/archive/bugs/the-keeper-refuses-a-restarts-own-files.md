# The audit hook refused a restart's own files

**Fixed.**

**How it showed.** In an attack on [the hook](a-restart-deletes-a-save.md). A restart raised at `NamedTemporaryFile(dir=...)` for any folder above a save. In a
merged folder it could not remove a lock or rename a file of its own. With NumPy and no `begin_step()`, it still could not delete after its first step.
And any temporary file cost a worker 4 s while the store was silent.

**Cause.** `tempfile` tells the hook that it truncates the folder. All of a merged folder counted as saved. Only a collective ended the watch.

**Fix.** A folder cannot be written over. Only a merge's entries are kept. `Ring.allreduce` ends the watch. The job is not asked about a scratch
file that the process has made itself.

**Test.** `test_a_restart_may_make_a_temporary_file_in_a_folder_that_holds_a_save`,
`test_in_a_merged_folder_only_what_was_merged_is_kept_from_a_restart` and `test_a_restart_with_a_loop_of_its_own_ends_its_set_up_at_its_first_step`.

**Cost.** None.

**Attack.** Only read, and nothing ordinary is refused. A name that the restart has made itself stays its own: if the job then saves a file there that is not
PyTorch's, the job is not asked before that is deleted. That was not reproduced.
