# A wiped shm crashes the launcher

**Fixed.**

**Found by.** An independent trial of the operator's tools, on real processes.

**How it showed.** The launcher dies if its folder in /dev/shm is removed.

**Cause.** It lists that folder for its workers' reports.

**Fix.** It makes the folder again, with the reports that no worker repeats. An independent attack on that fix showed that a spare, or an agent that waits for the others, still died as it took a seat. Those make the folder then.

**Cost.** The folder's other contents stay lost: residuals' files, the count of ended `Job`s, and the entry by which `ringsum status` finds a local job.

**Test.** `test_a_launcher_outlives_the_removal_of_its_folder`, `test_a_spare_whose_folder_was_removed_still_takes_a_seat`.
