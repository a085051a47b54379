# A paused SpeechBrain worker that took a copy lost its place in the step, and died

**Fixed.** A tester of [a neighbouring fix](a-copy-counts-a-steps-batches-twice.md) found it. It came with [the copy of recoverables by their own savers](speechbrain-recoverables-with-hooks-of-their-own.md).

**How it showed.** With a checkpointer and `grad_accumulation_factor=3`, a worker was paused for longer than history lasts. It woke, and raised "the script made no step after 3 of this loader's batches".

**Cause.** SpeechBrain registers each saver inside a wrapper, so the `Brain`'s usual one passed for the script's own, as did that of `InputNormalization`.
Its loader sets `brain.step`, by which `fit_batch` tells a step's last batch, and the copy came in the first.

**Fix.** Savers are compared unwrapped, and those of SpeechBrain's checkpoint module all count as usual. A `Brain` that does have its own keeps its `step` through a load.

**Test.** `test_a_copy_leaves_speechbrains_count_of_a_steps_batches_alone`.

**Cost.** None.

**Attacked.** Only by reading it. Nothing was found.
