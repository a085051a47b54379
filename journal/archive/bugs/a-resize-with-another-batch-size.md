# A resume with another batch size skipped half an epoch of a sampler's or a stream's

**Fixed.** A tester of operations found it.

**How it showed.** `DistributedSampler(drop_last=True)` over 960 samples was saved on 4 workers with batches of 4, and resumed on 2 with batches of 8. 448 samples were never trained on, and `lost` was 0.

**Cause.** The place was carried over as a count of batches, though those had another size.

**Fix.** The count is scaled by the two batch sizes, or else by the two epochs' lengths. [`lost` counts the rest of such an epoch](lost-understates.md), since nothing shows that it is exact.

**Test.** `test_a_resize_with_another_batch_size_goes_on_at_the_same_share` in `tests/pytorch/test_place_in_the_data.py`.

**Cost.** The state has the batch size; old states load, and are scaled by their lengths. A place inside a new batch is rounded down, so some samples may repeat. A loader with neither
a `batch_size` nor a `len()` [had the same bug for longer](a-resize-of-batches-of-no-known-size.md).

**Attack.** Saved on three workers with batches of 4, four kinds of loader resumed with batches of 3, 5, 7 and 9, some with fewer workers or with accumulation.
Of 360 samples at most 6 repeated and 2 were missed, which `lost` covered.
