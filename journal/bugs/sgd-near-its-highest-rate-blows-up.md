# SGD near its highest rate blows up

**Open.**

**Found by.** A black-box check of the compressed sum at 02a09384.

**How it showed.** A linear regression with a momentum of 0.9, at about 0.8 of the rate at which float32 diverges, ends at over eight times float32's loss, with no warning.

**Cause.** The codec's noise is in proportion to the gradient, as a batch's is, and so lowers the highest stable rate. That is worst in the first 100 steps, which have no holdback.

**Tried.** [Wider early steps, an earlier holdback and more feedback](../the-second-moment.md#sgd). None came within 2%, and those that came closest at 16x cost a text model 0.6%. `bits=4` ends within 0.2%.

**Test.** `test_a_plain_recipe_ends_near_float32[steep-sgd]` is expected to fail.
