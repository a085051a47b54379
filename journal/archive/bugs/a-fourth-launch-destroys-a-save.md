# The fourth launch destroyed the first one's save

**Found by.** An earlier round's list of known bugs, shown again by a script.

**How it showed.** Four launches of one step removed a save of 200 steps.

**Cause.** Only three files of other runs were kept.

**Fix.** None is removed. ringsum does not see which file a script loads, so it cannot know that one is needless. Copies of a run's own saves that were then changed are still limited to three, since a script that amended each save filled its disk.

**Cost.** Each restart keeps one more file for each name that it saves over, until the user removes them. That was [later bounded](../../bugs/each-restart-keeps-one-more-save.md) for restarts that resume.

**Test.** `test_all_the_files_that_other_runs_wrote_are_kept`.
