# Accelerate's resume reshuffled the epoch

**Fixed.** A count of each epoch's samples after a kill found it.

**How it showed.** With persistent workers and `generator=`, or a `SubsetRandomSampler`, the epoch lacked up to 10 of 40 samples.

**Cause.** A new iterator first draws a seed for its processes from that generator. The global generator was not kept.

**Fix.** [The one mechanism](../../a-place-in-an-epoch.md) takes the generators at the sampler's own first draw.

**Cost.** That of the mechanism.

**Test.** `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `accelerate persistent`.
