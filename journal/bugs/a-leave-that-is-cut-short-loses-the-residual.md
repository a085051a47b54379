# A leave that is cut short loses the residual

**Open.**

**Found by.** A reading of the journal of 0.3.0.

**How it shows.** A worker's time runs out in `leave()`, or Ctrl-C interrupts it, or an heir cannot reach it. The rest of its residual is written off, aloud, even if the worker then restarts on the same machine.

**Cause.** A leaver closes its ring however the call ends, and an heir's parts go to no other heir. See [the design](../handing-over-a-residual.md).

**Fix.** None was tried. The leaver could keep its files, as a killed worker does, and parts could go to another heir.

**Test.** `test_a_restart_on_the_same_machine_has_what_a_leaver_could_not_hand_over` is expected to fail. No test shows the heir that cannot reach the leaver.
