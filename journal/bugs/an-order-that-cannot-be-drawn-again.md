# An order that cannot be drawn again repeats samples after a resume

**Open.** A count of each epoch's samples after a kill found it.

**How it shows.** A sampler shuffles by a generator of its module, or shuffles one list in place in each pass. The rest of a resumed epoch repeats some samples and lacks others, as under DDP. It now warns.

**Cause.** A checkpoint has only the global generators, and the generators and counts that the sampler holds.

**Attempt.** [The options](../a-place-in-an-epoch.md) were weighed, and none that covers this was built. Replaying every earlier pass of the sampler is the next to try.

**Test.** `test_a_resume_finds_an_order_that_a_modules_own_generator_drew`, expected to fail.
