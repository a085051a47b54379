# Accelerate's stateful loader resumed its first epoch in another order

**Fixed.** A comparison of killed runs with unbroken ones, and with stock DDP, found it.

**How it showed.** With a weighted sampler, that epoch had 38 distinct samples of 48, with a warning.

**Cause.** Accelerate asks the loader for its state as it prepares it, which begins the first pass before ringsum looked at the generators.

**Fix.** The mark has the generators of that moment, and a resume begins its pass in the same way.

**Cost.** One more set of generators in that epoch's marks.

**Test.** `test_accelerate_goes_on_from_every_checkpoint_as_the_unbroken_run_did`, case `a_stateful_loader_with_processes`.
