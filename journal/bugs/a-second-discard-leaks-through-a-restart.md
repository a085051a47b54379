# A discarded step comes back through a restart that has missed an earlier discard

**Fixed.**

**Found by.** A black-box check at 02a09384.

**How it showed.** Five workers with `stateless=True` stood in two racks. One was killed, and a step was discarded while it was away. It restarted while the others judged a second bad step, and its neighbour in the rack was late. The flush that followed had values of 1,156, where 10 were usual, and nothing was logged of that. It did so in three runs of three, and not without the earlier discard.

**Cause.** A worker that was never given the last step marks its messages `Unjudged`, so that no result commits which also has a discard's mark. But `apply_discards` in `backend/workspace.rs` marks only tensors whose fate is `Counts`, and the earlier discard has made them `Void`. The restart adds the late worker's flushed residual to its own gradient, and nothing stops that message.

**Fix.** Whether a residual is void, and whether its worker has judged the last step, are two facts. The residual now zeroes void tensors itself, so a fate says only the second.

**Test.** `test_a_discard_holds_for_a_restart_that_was_away_for_an_earlier_one`.
