# With `save_on_exception`, an error in one rank's loader leaves all of Lightning's ranks waiting

**Fixed.**

**Found by.** An independent attempt to break the latest fixes.

**Cause.** That rank's save waits for the others in the process group, while they await its gradient in the model's ring.

**Fix.** A rank whose fit raises closes the model's ring before any hook for exceptions runs. Ranks that need its gradient then exit with 75. They join the save, but have only the 1.5 s that follow a loss, so a large model restarts from its last checkpoint. Ranks that all raise at one place lose nobody, and may save for as long as they like.

Detaching from the ring was tried first, and dropped: that counts as a death, which would put the 1.5 s on every such save.

**Cost.** None in a step.

**Test.** `test_a_fault_in_one_ranks_loader_ends_all_ranks` and `test_ranks_that_stop_together_save_their_last_whole_update`.
