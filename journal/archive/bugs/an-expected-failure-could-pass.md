# An expected failure passed, and so failed CI, if a command took over 2 s to start

**Fixed.**

**Found by.** A reading of the tests for what depends on luck.

**How it showed.** With a delay of 2.5 s, `test_nor_does_it_enter_one_whose_ring_the_first_has_only_dropped` passed.

**Cause.** The first job had ended before the second command could enter it.

**Fix.** That job's 40 steps count from when the command is about to join.

**Test.** The same test, with and without that delay.
