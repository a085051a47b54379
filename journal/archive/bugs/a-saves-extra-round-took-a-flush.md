# The extra round before a save took a leaver's flush

**Fixed** by [the owed sum](../../the-owed-sum.md), which needs no update and so can be made in any round. The rest of this page is from before that.

**Found by.** A model that tried to break [the fix which added that round](workers-disagreed-on-first-tensors.md), with a drain at each step near a save.

**How it showed.** A job had an average of its own in `state=`. If a worker left one step before a periodic save, all workers' residuals were written off, aloud. If it left just after one, it went with no flush.

**Cause.** Before such a job saves, a round with no work tells where its tensors are. A flush in that round finds no update. And at that round's end the leaver took it for the next one.

**Fix.** A leaver stays for one more step if that step ends in a periodic save. The teller is cleared before a leaver looks at the next round.

**Still open** for a save that a leaver cannot foresee: `job.save()`, `ringsum save` or a retry, in the one round after it leaves. By reading, a retry can also take a pause's flush.
Putting the save off was weighed, but `job.save()` promises the state as its round leaves it. Like [a flush in an evaluation](a-flush-in-an-evaluation-is-lost.md), this needs room in the state for a gradient.
The extra round stays, since the bugs that it ended were silent.

**Cost.** One step, in a drain that meets a save.

**Test.** `test_a_drain_next_to_a_periodic_save_of_an_objects_tensors_loses_no_residual`. `test_a_drain_just_before_a_scripts_save_of_an_objects_tensors_loses_no_residual` is expected to fail.
