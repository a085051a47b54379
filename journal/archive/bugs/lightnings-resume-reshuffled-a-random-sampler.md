# Lightning's resume reshuffled a random sampler

**Fixed.** A count of each epoch's samples after a kill found it.

**How it showed.** With a `SubsetRandomSampler`, the resumed epoch had 35 of 48 samples.

**Cause.** Lightning saves no generator.

**Fix.** [The one mechanism](../../a-place-in-an-epoch.md) keeps those that the order came from.

**Cost.** That of the mechanism.

**Test.** `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `lightning subset saving`.
