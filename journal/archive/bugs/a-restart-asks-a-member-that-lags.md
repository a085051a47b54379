# A restart deleted a confirmed save, since the member that it asked had not heard of it

**Fixed** for a deletion. **Given up** for an overwrite or a move of a save that no member who answers has heard of.

**How it showed.** A tester suspected it from reading. Five of six members were late, and were skipped while rank 0 saved. A restart's set-up then deleted that file, with no warning.

**Cause.** Each member notes a save when its own script comes to it, and a restart read the notes of one, at random. Those of repeated calls were read likewise.

**Fix.** It asks up to eight at once, and takes all that any of them knows, with the longest log.

**Test.** `test_a_restart_deletes_no_save_that_only_some_members_have_heard_of`, in `tests/test_kept_saves.py`.

**Cost.** Eight answers in place of one, and 1 s more for each question while one of the eight is silent. The protocol is the same.

**What is left.** All who answer may lag: the rest may be silent, or not among the eight. If a tenth of a large ring lags, the second has one chance in a hundred million. Under `ringsum run` the launcher has the names too.
That is fixed for a deletion. A restart also spares any file with a save's mark that is later than the job's first step, or than its ring if the member has made no step (`test_a_restart_deletes_no_save_that_no_member_who_answers_has_heard_of`).
**Cost:** the notes have one more field. A set-up that insists on deleting what `accelerator.save()` has written since the first step raises, in any format, until the line is guarded.

**Given up** for an overwrite or a move of such a save. The same rule was tried for those, and passed `test_nor_does_it_overwrite_one`, which is now expected to fail. But a set-up that writes a file with `save_alone` leaves the same mark,
as `accelerator.save()` does. Its second restart was refused at the file of its first, and so would every later one be. A file system that keeps no mark is [given up too](a-restart-after-the-end-deletes-the-result.md).

**Attacked.** A first attack, by reading only, found nothing. **The rule for deletions then had a new fault.** A set-up removes its old file, and writes it anew with `accelerator.save()`. If rank 0 restarted before the first step,
it was refused at that removal until its restarts were used up, and the job exited 1. It finished before, and did if the kill came after that step.

That is fixed. Such a file's mark now has no name, and before the first step rank 0 spares only one with a name. Test: `test_a_restart_before_the_first_step_may_clear_what_its_set_up_has_saved`.

**That fix was attacked, and had a fault.** If every worker clears a folder in its set-up, the restart of a rank other than 0 deleted what `accelerator.save()` had written there before the first step.
Nobody wrote it anew, and the job exited 0. A kill after the first step did the same, since the file is older than that step.

That is fixed: any rank but 0 spares each marked file that was written since the ring formed. The same test checks that. No attack on that change is recorded.

Another tester killed rank 0, and then rank 1, before and after the first step. The file was there at the end of all four jobs.
