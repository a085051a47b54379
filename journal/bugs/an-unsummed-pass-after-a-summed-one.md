# An unsummed pass after a summed one goes unseen

**Open.**

**Found by.** A black-box check at 02a09384.

**How it showed.** Under Accelerate, a script made two backward passes on one forward pass. DDP sums only the first. The workers ended 0.12 apart with code 0, though the guide says that such an update raises `Unsupported`.

**Cause.** `Updates` passes a parameter if any pass since the last update was summed. It does not look at what was added to `.grad` after that.

**Fix.** None was built. A hook could see the later pass, but would also refuse one that is the same on all workers, such as a penalty on the weights. Telling them apart takes a comparison between workers.

**Test.** `test_an_update_is_refused_if_a_pass_after_the_summed_one_was_not_summed` is expected to fail.
