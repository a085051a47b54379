# A scalar's gradient misses the parity test's tolerance on a GPU

**Open.** It is no wrong sum.

**How it showed.** On an H200, the second step's gradient of `OddParameters.gain` differed from DDP's by 1.397e-9, where the test allows 1.378e-9.

**Cause.** The test's tolerance is relative to a tensor's largest value, and a scalar has only itself. This one is about 3e-2 in the steps before and after, and
cancels to 7e-4 in this one. The workers' own gradients already differ from those under DDP by 1e-9 to 2e-9, since the first step's sums are rounded differently.
Ringsum's average and Gloo's were each 0.13 roundings off the exact mean of what they were given.

**Fix.** None. A tolerance that this passes would be laxer on the CPU too, and other inputs would be another seed.

**Test.** `test_gradients_weights_and_scales_match_ddp[cuda-OddParameters-wrapper]` and its `hook` form are expected to fail. Another model of GPU may round otherwise.

**Cost.** On a GPU, the rest of that case is not compared.
