# Accelerate's resume loses the batch that a script's prefetcher holds

**Now.** Ended by [the rule for a framework's resume](../../the-frameworks-resume-is-its-own.md): the first save is refused without `held=`.

**Open.** A comparison of killed runs with unbroken ones, and with stock DDP, found it.

**How it shows.** The resumed epoch has 44 samples of 48, in silence.

**Cause.** A batch counts once the loader has given it.

**Attempt.** None was built. Counting backward passes instead would repeat samples in a script that drops a bad batch, or uses two in a step. The guide names the limit.

**Test.** `test_accelerate_goes_on_from_every_checkpoint_as_the_unbroken_run_did`, case `a_prefetcher`, expected to fail.
