# A joiner took a rollback for a tie

**Fixed.**

**How it showed.** Seed 8589938215, when this was found: a joiner ended with "the members' states differ and no majority says which is right", though no model was wrong.

**Cause.** The job had just loaded a checkpoint. A firewall left the joiner two witnesses: a member that had loaded, and a newcomer whose copy was from just before, and which had yet to be told.
A tie was believed when it came twice, since a rollback was thought to be over by the second try. Here the tries were 18 ms apart.

**Fix.** Each witness names its model's epoch, counting a load that has yet to commit. Witnesses of different epochs are no tie, so the joiner asks again.

**Test.** `members_on_either_side_of_a_load_are_no_tie`. With only this change, the seed passes.
