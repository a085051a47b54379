# A launch trusts a log that only one worker sees

**Partly fixed.**

**Found by.** Reading, and then a simulated run.

**How it showed.** One worker's mount showed the others' files, but kept its own entries of the log. That worker alone claimed the folder, and each save failed with "only w0 could confirm it".
Nothing false is confirmed, and nothing is removed. The job warns at each save, and fails once one is overdue.

**Cause.** Only those who saw the longest log could claim it, and one was enough.

**Fix.** If one worker alone sees a longer log, and two others would resume from the same checkpoint, those try their claim first. It can only succeed if the shared log lacks that entry. If it fails, their mounts were stale, and the one worker claims as before.

**Tried, on paper.** Always taking the log that most workers see would resume from an older checkpoint where most mounts are stale. Having a second worker witness the claim would refuse an unattended restart whenever NFS remembers that entry as absent.

**Still open.** A job of two, where either mount may be the odd one. And a private log that has confirmed a checkpoint, which the others' claim would lose.

**Test.** `test_a_run_saves_though_one_worker_sees_entries_of_its_own`, which is expected to fail for two workers, and `test_a_worker_that_alone_sees_a_real_entry_still_makes_the_claim`.
