# An unknown optimizer keeps the holdback, and its harm

**Open.**

**Found by.** A black-box check of the compressed sum at 02a09384.

**How it showed.** Under `join`, or with optimizers that are not PyTorch's Adam or AdamW, a GAN ends at four times float32's distance. Plain recipes under such an Adam lose up to 10%.

**Cause.** Nothing but the optimizer can take the error out of its second moment. The holdback makes up for the mean of that error, with a lag.

**Tried.** [No holdback](../the-second-moment.md#where-the-optimizer-is-unknown) mends the GAN, and doubles the harm to other recipes. So the default stays. A game should give `tuning={"shrink": 0}`.

**Test.** `test_under_join_a_game_settles_as_it_does_in_float32` is expected to fail.
