# A random sampler with no len() overlapped the others after a restart

**Fixed** as far as two passes of 10 s show it.

**How it showed.** It was a report. A sampler that takes `torch.randperm(n)[rank::size]`, and has no `len()`, was
accepted, though a restart puts its generator out of step with the others'.

**Cause.** Such samplers are refused when the workers' samples meet only across passes. Of one with no `len()` only four
batches were compared, which meet nowhere.

**Fix.** If those four differ from pass to pass, two passes of up to 100,000 batches or 10 s are compared.

**Test.** `test_a_sampler_that_splits_by_the_global_generator_is_refused`, in
`tests/pytorch/test_right_data_variants.py`.

**Cost.** Up to 20 s when such a loader is made, and such scripts must now shuffle by `set_epoch`. A sampler that is far
longer than those passes is still accepted.
