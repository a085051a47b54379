# Old spares take their launch for abandoned

**Fixed.**

**Found by.** The seeded test of the agents' rules, at seeds 559 and 724.

**How it showed.** The store lost its data, and all seated hosts died. The spares opened a new launch, so a `resize` was forgotten, and the workers were not told that they had been restarted.

**Cause.** A launch is abandoned if all its agents came after the seated ones were last heard. With those hosts' reports lost, every agent seemed to have.

**Fix.** Only an agent that was there can have put the roster back, so such a launch is not abandoned.

**Cost.** None.

**Test.** `test_spares_that_have_put_the_roster_back_restart_its_launch_and_begin_no_new_one`.
