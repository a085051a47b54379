# An order that cannot be drawn again repeats samples after a resume

**Now.** Stock Trainer does this too. By [the rule for a framework's resume](../the-frameworks-resume-is-its-own.md), ringsum refuses such an order.

**Partly fixed.** A count of each epoch's samples after a kill found it.

**How it shows.** A sampler shuffles by a generator of its module, or shuffles one list in place in each pass. The rest of a resumed epoch repeats some samples and lacks others, as under DDP. It now warns.

**Cause.** A checkpoint had only the global generators, and the generators and counts that the sampler holds.

**Fix.** It also keeps each generator that a method of the sampler or stream names as a module's variable.

**Left.** A list that is shuffled in place, and a generator that only a helper function names. Two more [options](../a-place-in-an-epoch.md) were weighed, and not built. Replaying earlier passes needs each one's generators, and uses up a place that the script has loaded. Saving the list has rank 0 gather a number for each sample from every rank.

**Cost.** None in a step.

**Test.** `test_a_resume_finds_an_order_that_a_modules_own_generator_drew`. `test_a_resume_finds_an_order_that_each_pass_shuffles_in_place` is expected to fail.
