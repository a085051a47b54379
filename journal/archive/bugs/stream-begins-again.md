# A stream that began again repeated samples, and missed its end

**Fixed** for a stream whose order can be had again, and **given up** for others.

**How it showed.** A stream that does not shuffle never had its second half read after a restart. After the first fix, a
shuffled one still repeated samples in place of others, and with no `len()` its first epoch never ended under
preemptions. One that augments at random was taken for a shuffled one.

**Cause.** A stream cannot seek, so it was opened with another seed, unless two seeds gave the same first batch. That
was a guess at whether it may repeat.

**Fix.** Every stream is read up to its place, unless it says `may_begin_again = True` or is WebDataset's resampled one.
If it begins otherwise when it is opened twice, or the resume has other workers or batches, the rest of its epoch is
counted in `lost`.

**Test.** The tests of streams in `tests/pytorch/test_right_data.py`, from
`test_a_stream_that_would_only_repeat_itself_resumes_at_its_place` on, and
`test_an_augmented_stream_that_does_not_shuffle_resumes_at_its_place` in `test_right_data_variants.py`.

**Cost.** A restart or resume takes as long as loading the epoch's batches so far, which for an endless stream may be
days, until it is given that attribute. A warning says so. An unreadable batch among them ends that worker again,
until the fourth restart reseeds the stream. For an
augmented stream `lost` counts batches that were not lost. An old state of a stream loads as one of other batches.

**Given up.** A stream that shuffles by no seed, or that other ranks had, cannot give the samples that it owed. Its
batches have no names, so nothing says which were given, and nothing makes it give them. Refusing it would refuse
WebDataset's default shuffle and every augmented stream, which look the same. Test:
`test_a_stream_that_never_has_the_same_order_resumes_with_the_samples_that_it_owed`.

**Attack.** With real processes, [a long read ended the job](a-long-stream-holds-up-the-job.md), which is mended. A seed
that is drawn once in each process went unnoticed, and [its repeats are now counted](a-stream-seeded-in-each-process.md).
