# A stream that began again missed its end, and lost did not say so

**How it showed.** A stream that does not shuffle never had its second half read after a restart. Preempted every 20
steps of 30, its epoch never ended.

**Cause.** A stream cannot seek, so it was opened with another seed, whether or not that changed it. Only the batches of
the steps away were counted as lost.

**Fix.** If two seeds give the same first batch, it is read up to its place. Otherwise its worker says in each step that
it has begun again, and those batches are counted in `lost`.

**Test.** `test_a_stream_that_would_only_repeat_itself_resumes_at_its_place`,
`test_a_stream_that_begins_again_counts_what_it_owed_as_lost`, in `tests/pytorch/test_right_data.py`.

**Cost.** Reading up to a place takes as long as loading those batches, and an unreadable one among them ends that
worker again. A stream that begins again is opened three times. For a shuffled stream `lost` is an upper bound. A step's
note has a fourth value.

**Open.** A shuffled stream with no `len()` that resumes in its first epoch is read whole again, since nobody knows its
length yet. Reading up to its place would never end for an endless one, which looks the same.
`test_a_shuffled_stream_that_resumes_in_its_first_epoch_ends_when_it_would_have` is expected to fail.

**Attack.** **Open:** a stream that does not shuffle, but augments at random, is taken for a shuffled one. It begins
again at its start, and `lost` counts that. Seeding both looks alike would instead have an endless stream that shuffles
by the global generator read up to its place. `test_an_augmented_stream_that_does_not_shuffle_resumes_at_its_place`, in
`tests/pytorch/test_right_data_variants.py`, is expected to fail.
