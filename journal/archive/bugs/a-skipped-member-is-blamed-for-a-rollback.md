# A member that was skipped on its way to a rollback was ended, or had the loader ended

**Fixed.**

**How it showed.** At seeds 120219917, 8660244304 and 8710029769. Every script was to load a checkpoint, and some were slow to come to it. They were ended for
computing other bits. Where they were the more, the one that had loaded was ended.

**Cause.** A load forbids skipping, but a leaver or a new member hands in without one, and so the round can skip those that are late. They then
voted with the old epoch, as if they had gone past the load.

**Fix.** A member reports whether it has handed in a gradient. One that has not is neither blamed for an old epoch nor counted for it. The next attempt
waits for it. Nothing wrong had committed, since a sum of two epochs never does.

**Test.** The script `members_that_are_skipped_on_their_way_to_a_rollback_have_not_missed_it`, and `only_a_member_that_has_handed_in_a_gradient_has_missed_a_rollback`.

**Cost.** One more set in the reports.

**Attack.** It held in simulated rollbacks with a leaver, two members that hung on their way to the load, and a newcomer in a ring of 18. The wait for
those that hung did not become a run of view changes.
