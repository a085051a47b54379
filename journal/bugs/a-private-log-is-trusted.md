# Open: a launch trusts a log that only one worker sees

**Found by.** Reading, and then a simulated run.

**How it showed.** One worker's mount showed the others' files, but kept its own entries of the log. That worker alone claimed the folder, and each save failed with "only w0 could confirm it".
Nothing false is confirmed, and nothing is removed. The job warns at each save, and fails once one is overdue.

**Cause.** Only those who see the longest log may claim it, and one is enough.

**Tried, on paper.** Taking the log that most workers see would resume from an older checkpoint where most mounts are stale. Having a second worker witness the claim would refuse an unattended restart whenever NFS remembers that entry as absent.

**Test.** `test_a_run_saves_though_one_worker_sees_entries_of_its_own` is expected to fail.
