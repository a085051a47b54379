# One member's wrong bits ended a healthy member that was new

**Fixed.**

**How it showed.** At seeds 120116525, 120319569, 4415172800, 4415243543, 8660029257, 8660272135 and 8660304833. The ring stopped when only a faulty member and
one or two that had just been admitted had a result. The new ones were ended, and told to suspect their memory.

**Cause.** New members have no say on a rollback, and the same weight was used for bits. So one against one was no [tie](a-tie-blames-a-healthy-worker.md), and
one beat any number.

**Fix.** The ring settles on an epoch first, as before, and then on one of its results. There, two that agree are believed before one, and one alone
ends nobody while a member that had no result could be heard. Beyond that, new members still count last, since they may share their donor's fault.

No wrong sum came of it, since an attempt with two results never commits, and the next must be unanimous. But a member whose fault lasted could end
all the others, if they were all new, and at `min_workers=1` go on alone. That was then left only to a ring of two.

**Test.** The script `one_members_word_does_not_end_a_member_that_has_just_been_admitted`, and the tests of `decide.rs` on new members.

**Cost.** One more attempt.

**Attack.** A simulated member whose every vote was wrong was always the one ended in rings of 3, 4 and 18, beside a new member or with skipping, and the job
went on. In a ring of two at `min_workers=1` it often outlasted the healthy one. That is [fixed too](a-tie-lets-the-wrong-member-go-on.md).
