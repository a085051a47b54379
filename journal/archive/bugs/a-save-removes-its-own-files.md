# A save's `remove` deletes the files that it has just written

**Fixed.** A tester of the core and one of the operator's tools each found it, with no fault.

**How it shows.** A script saves shards into `out`, merged or whole, and gives the last save's shards as `remove`. The new ones have the same names. The save returns, `out` is empty, and with `is_result=True` the job exits 0 (P8, P59).
It is enough that a script names its files by step, and that the save of its result falls on the step of the last periodic one.

**Cause.** `_Removal` spares a name that is or holds the save's path, and none that lies inside it.

**Fix.** A removal also spares what lies inside a folder that was saved whole, and what is, holds or lies in an entry of a merge. Every worker has those entries from the writer's report, so one that takes the removal over spares them too.
If what was saved is a link to a folder, what that folder holds is spared as well.

**Test.** `test_a_save_removes_none_of_the_files_that_it_has_written`, and `test_a_merge_still_removes_what_it_has_not_written` for links and relative paths.

**Attacked.** A tester of the saves ran three workers, and then three replicas of two processes, through 26 merges whose `remove` named both the new files and the old. Writers were paused and killed in and around them. The folder was right at each look, and both jobs exited 0.
