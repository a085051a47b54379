# A resize skipped half an epoch of a loader with neither `batch_size` nor `len()`

**Fixed.** It was a tester's lead, from [the fix for other loaders](a-resize-with-another-batch-size.md).

**How it showed.** A batch sampler with no `len()` was saved on four processes with batches of 4, and resumed on two with batches of 8. 448 samples of 960 were never trained on, and `lost` said 8 batches (P77).

**Cause.** The place was carried over as a count of batches, with nothing to scale it by.

**Fix.** It is scaled by the sampler's or stream's own `batch_size`, or by lhotse's `max_duration`. That job now has all 960, once each. A stream's new size is noticed on the same workers too.
If there is no such attribute the place stays a count, and the batches that are passed over are logged and counted in `lost`: the same 448 are missed, and it says 120 batches.
To begin the epoch again would miss nothing, but would cost a long stream its place at every resize.

**Test.** `test_a_resize_of_a_stream_that_cuts_its_own_batches_hides_no_loss`, in `tests/pytorch/test_epochs_cut_short.py`.

**Cost.** With no such attribute, `lost` is far too large if the size has not changed.

**What it cannot see**, by reading. A stream with no such attribute whose batches change in size while the workers stay the same. `lost` then has only the rest of the epoch.

**Attacked.** A stream saved on three processes with batches of 4 resumed on two with batches of 6. It trained on every sample once an epoch, where the code before missed 18 of 96. The tests fail on that code.

**The checker of the changed tests found** that a save after five steps, which the test had given up for six, lost two samples unlisted: a lane's place was rounded up. It is now rounded down, so a batch may be repeated, and both cases are tested.

**Attacked again.** A stream was saved after five steps on two processes with batches of 8. It missed nothing on the same two, or on three with batches of 4. On three with batches of 8 it missed 5 samples of 240, which `lost` covered.
