# A restart entered a second job although the commands differed

**Ended since.** [A name serves one job](../../a-name-serves-one-job.md), and commands are no longer compared. The account below is of the time before.

**Fixed.**

**Found by.** An independent check of a record of sums under faults.

**How it showed.** Both jobs got the sum 201, for 3 and 300, if the script joined in a spawned child, if each start moved to a new folder, or if the shell ran its second command twice.

**Cause.** The digest was of the child's command line, and of the folder at `join`. Any repeated command was taken for a shell that had started over.

**Fix.** The digest is of the script's arguments and the folder in which ringsum was imported. A repeat forgets only that command and those after it. A command line that is new at each start, as with a date in it, still looks like the second job's own.

**Cost.** None.

**Test.** `test_a_restart_is_kept_from_the_second_job_however_the_script_is_written`, and the case `abb` of `test_a_shells_finished_command_does_not_enter_a_later_ones_job`.
