# A worker that takes a copy while its average is swapped in mixes it with the weights

**Ended:** the sharing is now refused when it arises. See [the design](../../loading-a-scripts-objects.md). What follows is from before that.

**Open.** Copying states within one process found it. It has not been shown in a running job.

**How it shows.** A task sets `p.data = average`, and a later one swaps back. A worker that is between the two takes a copy of a later state, and has the same values in both. A new process is not affected.

**Cause.** A load fills both tensors in place, and on that worker they are one memory.

**Tried.** Nothing yet. A load would have to undo each tie that the incoming state lacks.

**Test.** Expected to fail: `test_a_copy_parts_an_average_that_is_no_longer_swapped_in`.
