# A save's `remove` deletes the files that it has just written

**Open.** A tester of the core found it by reading, and showed it with workers and store as separate processes. It passes without its trigger.

**How it shows.** A script saves shards into `out`, merged or whole, and gives the last save's shards as `remove`. The new ones have the same names. The save returns, `out` is empty, and with `is_result=True` the job exits 0 (P8, P59).

**Cause.** `_Removal` spares a name that is or holds the save's path, and none that lies inside it.

**A fix to try.** Spare what lies inside the path too or, after a merge, what is, holds or lies in one of the merged entries.

**Test.** `test_a_save_does_not_remove_the_files_that_it_has_just_written`, expected to fail.
