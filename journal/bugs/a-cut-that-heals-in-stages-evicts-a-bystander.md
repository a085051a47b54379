# A cut that heals in stages evicts a bystander

**Partly fixed.**

**Found by.** Drawn scripts of cuts in the simulator, after [three other causes](../archive/bugs/a-cut-evicts-a-healthy-neighbour.md) were fixed.

**How it showed.** Two members were cut off, and came back one after the other, near `heartbeat_timeout`. A healthy neighbour was evicted in 12 schedules of 100.

**Cause.** The first that is back passes on the second's report. That one and its neighbour then look like two ends of a lasting cut. The neighbour has lost two links of three, and so looks the worse.

**Fix.** Once a member that was out of touch hears the others again, no end of a cut is evicted until `heartbeat_timeout` after the ring stopped. 2 schedules of 1,000 still fail, where the view is written before that is known.
Waiting as soon as such a member is merely heard left none, but then deaf members broke their bound in 17 of 1,000.

**Cost.** Such a view change may take up to `heartbeat_timeout` longer, as the bound already allowed.

**Test.** The script `a_cut_that_heals_in_stages_evicts_nobody_on_the_larger_side`. `no_view_is_written_just_before_a_cut_is_seen_to_heal` runs it on more seeds, and is expected to fail.
