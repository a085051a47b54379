# The hook turned one NaN into an infinite gradient for every weight

**Found by.** Comparisons with stock DDP, in a plain loop and under SpeechBrain.

**How it showed.** A script that clips by value applied +5 to all weights, and ended at a loss of 0.68 against DDP's 5e-7. SpeechBrain's clipping made zeros of another module's gradients, and Adam applied a step that DDP skips.

**Cause.** A refused sum was delivered as +inf in every value.

**Fix.** DDP's own group sums that step. On a device with `gradient_as_bucket_view` the gradients are gone by then: they become NaN, and without a scaler an update from them raises. NaN alone would not do, since `nan_to_num` makes a step of momentum of it.

**Test.** `test_under_the_hook[a_nan_leaves_the_gradients_that_ddp_would-cpu]`, and its simulated device.

**Cost.** A refused step, also a scaler's overflow, travels uncompressed.
