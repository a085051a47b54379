# A flush that falls in an evaluation is lost

**Fixed** by [the owed sum](../../the-owed-sum.md), which needs no update and so can be made in any round. The rest of this page is from before that.

**Found by.** A model that tried the commands as an operator would. 0.2.0 has it too.

**How it showed.** One host of three was drained in an evaluation, and all workers' residuals were written off, aloud.

**Cause.** A leaver asks for a flush, which delivers everyone's residuals. Only an update can take them.

**Fix.** In an evaluation, or while a save holds training, a worker goes with no flush. Its own residual waits for its restart, as after a kill.

**Tried.** Staying until the evaluation ends. A signalled worker's scores do not count, so the evaluation stood still.

**Still open** if an evaluation or a tagged save begins in the two rounds between a request and its flush, for a leaver or a pause. That needs room in the state for a gradient that no update has taken.

**Cost.** The others log such a leaver as evicted.

**Test.** `test_a_worker_that_is_signalled_in_an_evaluation_costs_no_others_residual`. `test_a_pause_just_before_an_evaluation_loses_no_residual` is expected to fail.
