# While a silent worker is away, `leave()` waits half its timeout if the others are idle

**Open.**

**Found by.** An independent attempt to break the leavers' fixes.

**How it showed.** With no residual and a timeout of 12 s, it took 6.2 s, where it had returned at once.

**Cause.** A leaver now stays for one round, to learn whether it is among the last.

**Fix.** None. Without that wait, the last leavers end a job that the absent worker could carry on.

**Test.** `test_a_leaver_with_no_residual_does_not_wait_for_an_idle_member` is expected to fail.
