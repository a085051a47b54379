# A cut that heals in stages evicts a bystander

**Open.**

**Found by.** Drawn scripts of cuts in the simulator, after [three other causes](a-cut-evicts-a-healthy-neighbour.md) were fixed.

**How it showed.** A cut that heals in stages, near `heartbeat_timeout`, can evict a healthy member for a few steps.

**Cause.** It has not been traced.

**Fix.** None has been tried.

**Test.** `a_cut_that_heals_in_stages_evicts_nobody_on_the_larger_side` is expected to fail. It runs in the simulator. 12 of its 100 seeds fail.
