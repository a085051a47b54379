# A relaunch without a state was refused by a dying ring

**Fixed. A fix caused it, and it was never released.**

**Found by.** An independent attempt to break the fixes of the ring.

**How it showed.** One member of a crashed run lingered. A worker of the next launch failed at once, since it "cannot enter" a job that has made steps.

**Cause.** [The early refusal](refused-newcomers-stop-a-healthy-job.md) did not ask whether that ring could go on.

**Fix.** Only a ring that is not blocked or stalled refuses before admission.

**Test.** `test_a_relaunch_without_state_outwaits_the_last_member_of_a_blocked_ring`.
