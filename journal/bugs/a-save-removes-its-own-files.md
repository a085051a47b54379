# A save removes the files that it has just written

**Open.** Found by a tester of the operator's tools.

**How it shows.** A script merged `model-N.pt` and `optim-N.pt` into a folder, and gave what that had held as `remove=`. Its last save, of the result, fell on the same step as the one before.
It was confirmed, the folder was then empty, and the job exited 0. With a last step of its own, the files stay.

**Cause.** `_Removal.prepare` spares what holds the saved path, and nothing inside that path.

**A fix to try.** Also spare what lies at or under a merge's entries, or inside a folder that was saved whole.

**Test.** `test_a_save_removes_none_of_the_files_that_it_has_written`, expected to fail.
