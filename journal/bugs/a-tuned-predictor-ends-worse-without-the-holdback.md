# A tuned predictor ends worse without the holdback

**Open.** [The correction of Adam's second moment](../the-second-moment.md) caused it.

**Found by.** That change's own measurements, and an independent check of it.

**How it showed.** A predictor of speech frames, at its best rate, ends +0.44% ± 0.15 above float32's loss on five seeds, and +0.67% at betas of (0.9, 0.95). At 02a09384 it was level with float32, or a little below.

**Cause.** Probably the error in Adam's first moment, which the holdback had smoothed. In a model of the codec, the exact sums' second moment leaves as much.

**Tried.** More feedback, less feedback, and no early steps. None moved it by more than the noise. The change stays, since other recipes lost 3% to 10% without it. `tuning={"shrink": 5}` brings the holdback back.

**Test.** The predictor varies too much from seed to seed, so `make job-accuracy OPTIONS=--plain` measures it. `test_adam_without_momentum_has_float32s_noise_floor[default]` is expected to fail, on a case of the same kind.
There, with no momentum and `eps=1`, the squared distance from the optimum is 15% above float32's, and was 2% above with the holdback. With a momentum of 0.9 and the usual `eps` it is 7% above, and was 13%.
