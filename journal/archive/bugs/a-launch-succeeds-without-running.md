# A launch that overlaps another succeeds without running

**Fixed.** An independent check on real processes found it at a7a2fd91.

**How it showed.** Agents of `--launch 102.0` came while 101.0 still exported. They exited with its 0.

**Cause.** They became its spares.

**Fix.** They answer roll calls but decide nothing, and begin their own roster after its end. They take over from a launch that has no agent left, or that waits for hosts while they have enough.

**Cost.** None.

**Test.** `test_a_launch_that_overlaps_another_runs_after_it`, in `tests/launch/test_launches_in_a_row.py`.
