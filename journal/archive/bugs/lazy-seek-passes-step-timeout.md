# A lazy sampler's seek could pass step_timeout

**Fixed.**

**How it showed.** It was a report. With a sampler that takes 100 s for a batch, by a test's clock, a resumed worker was
1,200 s from its first step.

**Cause.** A seek ran to its end before the worker came to the step. The ring evicts such a worker if it can go on
without it, and its batch is then blamed and given to another, which must seek as long.

**Fix.** After half of `step_timeout` the worker comes to the step with no gradient, says that it is seeking, keeps its
task, and goes on in the next. A stream, or a sampler that only its own worker can name, still seeks at once: that
worker may be evicted and come back, and no batch is blamed.

**Test.** `test_a_seek_that_is_longer_than_a_step_may_take_goes_on_in_the_next`, in
`tests/pytorch/test_right_data_variants.py`.

**Cost.** If nobody else has a batch, a step with no gradient every five minutes of seeking. The note's fourth value has
a second meaning.
