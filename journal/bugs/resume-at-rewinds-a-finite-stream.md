# `resume_at` sends a finite stream back to its first epoch

**Fixed.**

**Found by.** A black-box check at 02a09384.

**How it showed.** A checkpoint of a stream's fourth epoch lacked the loader's state, so the script called `loader.resume_at(model.step)`. It went on in epoch 0, and made 66 steps for 40, in silence.

**Cause.** `OwnBatches.skip` takes a stream with no `len()` to be endless, and nothing notices that it ends before the place. A sampler with no `len()` is refused there.

**Fix.** If the stream ends before that place on every rank, the `Loader` raises, and names the edit. Assuming that all epochs have one length was rejected as a guess.

**Cost.** The refusal comes at the resume, since only then is `resume_at` called.

**Test.** `test_resume_at_beyond_a_streams_first_epoch_finds_its_place_or_is_refused`.
