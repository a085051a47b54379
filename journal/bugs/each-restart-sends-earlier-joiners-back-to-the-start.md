# Each restart sends earlier joiners back to the start

**Open.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** With a kill every 8 s and copies of 11 s, no restart finished, and the ring lost its quorum.

**Cause.** The dead worker's restart needs a newer snapshot. If slices exceed 64 MiB, taking that drops the earlier one's spares, just when they are the only copy of the dead worker's slice.

**Fix.** None has been built yet. Members should keep the spares, and the plan of memory count them.

**Test.** `a_later_snapshot_of_a_large_state_costs_an_earlier_one_no_spare` is expected to fail. It shows the cause, and not the stall.
