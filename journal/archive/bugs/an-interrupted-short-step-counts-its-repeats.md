# A short last step that was repeated after Ctrl-C counted a batch twice

**Fixed.**

**How it showed.** Seed 23 of the training audit had a step whose gradient was not the average of its members' batches. It was an epoch's
last, short of batches, and one worker had been interrupted in it, cleared `.grad` and repeated its passes, as the guide says.

**Cause.** The [repeats that fill such a step](short-last-step-counts-batches-twice.md) were taken back once, when the script took its first real
batch. Their second passes stayed. In a script that takes its batches ahead, passes from before the interrupt were counted too, and a repeat stayed.

**Fix.** In such a step, ringsum watches one parameter's gradient. If that has changed between passes, and every gradient is gone or zero, the
script has cleared them. Unless it takes another batch first, its passes are then counted afresh, and the repeats are taken back again.

**Test.** `tests/pytorch/test_interrupted_short_step.py`, which interrupts each pass at three places.

**Cost.** Between the repeats and the first real gradient, that one `.grad` is zeros and not `None`, or clearing it would not show.
The gradients of a sharded model are not watched.

**Attack.** 48 random scripts of one worker, with several interrupts in a step, clipping between passes, extra forward passes and sparse gradients. A model with only
sparse gradients was not watched, and now is: `test_the_repeats_of_a_sparse_gradient_are_taken_back`. A script that
clears `.grad` and retries only the pass that failed lost batches by this fix, which [is mended](a-retried-pass-loses-later-batches.md).

A second attack had three workers with unequal last steps, each interrupted at another pass, with dense and sparse gradients, and with batches taken ahead.
Every sample counted once. The audit's seed 23 passes.
