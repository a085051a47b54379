# One long recording widens every bucket

**Open.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it shows.** Under `by_duration`, one recording of 190 s among 40,000 of up to 15 s raised the padding from 5% to 43%.

**Cause.** The buckets have equal widths, from the shortest item to the longest.

**Fix.** None was built. Bounds by quantiles would change the batches of an epoch, and a paused job must resume with those that it owes.

**Test.** `test_one_long_recording_adds_few_batches_to_an_epoch` is expected to fail.
