# A save raised `CallMismatch` on workers that had all called it

**Fixed.**

**How it showed.** Once in the check of the promises, under Accelerate with `min_workers=2` of 4, in a ring that skips. One worker was
evicted and replaying. In one save the writer froze and its successor was killed, which left one member. It wrote a
draft, and then all three live workers raised "called a save ... (draft) where the others made no call".

**Cause.** A stage's first call waits only for workers that counted in the last step, and an evicted worker adds nothing to it. The
record shows the last member get that step after the other two, as one that was skipped does. So when an evicted worker asked, the call was
answered at once, with no part at all, while the writer wrote. `Collectives._check_kind` took any such answer for a mismatch. A save's first
call and `mean` could meet the same.

**Fix.** An answer with no part, in which somebody is still expected and nobody has passed the call, is premature. A save's stage
goes on to wait for its writer, as for any slow one. Any other call is made once more, and then waits for those that are behind. That
depends only on the agreed answer, so all do the same.

**Test.** `test_a_skipped_member_saves_though_one_that_only_listens_asks_before_it_has_come`, which raised the same error. A listener stands
in for the evicted worker, since a thread that replays asks to come back. The case itself was then made with three processes: the first
writer frozen and woken, the second killed, the third skipped. It raised on both survivors before the fix, and both exit 0 with the file after it.

**Cost.** None.

**Attack.** Read, and the three processes were run again on the merged code.
