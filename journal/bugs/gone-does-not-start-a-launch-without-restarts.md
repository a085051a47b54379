# Hosts that are gone hold up a launch without restarts

**Fixed.**

**Found by.** An independent attempt to break [the agents' new rules](../silence-is-no-proof.md), on real processes, before their release.

**How it showed.** With `--restarts 0`, all hosts died and new ones came. After `ringsum hosts --gone` they took the old generation's seats, and their workers waited 600 s.

**Cause.** The order made the new hosts part of the old launch, whose free seats were then filled as between two `Job`s.

**Fix.** Hosts that came after the old ones were last heard begin a new launch. A generation with no seated host is not filled.

**Cost.** None.

**Test.** `test_that_word_lets_a_new_launch_start_though_it_has_no_restarts`.
