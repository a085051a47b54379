# A GAN ended far from its data

**Fixed** with PyTorch's Adam, or an SGD for each player. It remains [with other optimizers, and under `join`](an-unknown-optimizer-keeps-the-holdback.md).

**Found by.** A black-box check of the compressed sum at 02a09384.

**How it showed.** An R1 GAN, in `Job`'s turns, ended at four to five times float32's Fréchet distance, with no warning.

**Cause.** The holdback is a lag of 50 steps, which feeds a game's oscillation.

**Fix.** A job with Adam, or with several SGDs, holds nothing back. [Adam's second moment is corrected](../the-second-moment.md) instead.

**Cost.** About 0.5 ns a value in each update. SGD beside Adam or another SGD loses the holdback, and so has a higher noise floor.

**Test.** `test_a_plain_recipe_ends_near_float32[gan]`
