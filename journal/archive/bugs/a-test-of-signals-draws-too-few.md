# A test of signals sometimes draws too few

**Fixed.** A full run of the tests found it.

**How it showed.** `test_signals_and_forks_at_any_moment_break_no_promise` kept every promise, but had 46 interrupts where it asks for over 50.

**Cause.** The test is at fault. Signals come at random, and the run ends after a number of steps. Eight runs drew 59 to 88 at a7a2fd91, and 61 to 87 after the bug fixes.

**Fix.** If a run has drawn too few, a second follows, and must draw enough by itself, as an independent reading of the change asked. Each must keep every promise, with the same faults, rates and seed.

**Cost.** Rarely, half a minute.

**Test.** That test.
