# A joiner waited for ever for a donor that hung

**How it showed.** A member hung while it described its state for a restarted worker. The ring needed that worker to evict it, so no step committed again.

**Cause.** A sponsor that said "not yet" was never given up.

**Fix.** A member says when its caller has been at one task for `step_timeout`. The joiner then asks the next, and gives each further one twice as long, so a state that is merely slow to save still arrives.

**Test.** `test_a_joiner_turns_to_another_member_when_its_donor_hangs`.

**Cost.** One more kind of response. A `save_state` that takes longer than `step_timeout` is made by more than one member.

## Attack

A `save_state` of five times `step_timeout` still reached a restarted worker, with one possible donor and with two. With two, both made the copy.
