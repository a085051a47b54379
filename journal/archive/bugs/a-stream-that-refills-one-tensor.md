# A stream that refills one tensor trained on wrong batches

**Fixed.**

**How it showed.** The tester of another fix found it, with no fault. An `IterableDataset` with no loading processes yielded `buffer.copy_(x)`. In two epochs of 96 samples, 1 was never trained on,
15 once and 17 three times. `lost` was 0, and the job exited 0. The developer then found the same with a batch sampler that refills one list.

**Cause.** `Reader` reads a step's batches and one more, to know whether they are the last. It copied a batch only when the script took it, and by then it had been overwritten.

**Fix.** A stream's batch is copied as it is read, unless a `DataLoader`'s processes load it. So is a list that a sampler yields.

**Test.** `test_a_stream_may_refill_one_tensor` and `test_a_batch_sampler_may_refill_one_list`, in `tests/pytorch/test_place_in_the_data.py`.

**Cost.** One more copy of each batch of such a stream, also of those that a restart passes over. The script is given the copy, which is not in pinned memory. It was not timed.

**Not covered.** A sampler that refills one array or tensor of indices. That has not been run.

**Attacked.** No wrong batch was found. With a worker killed, a stream that refills gave the same counts as one that does not. The copy of a slice took its whole storage, so a stream of slices of one 400 MB tensor
then peaked at 3.0 GB in a worker, against 1.9 GB at 027e0adf. Batches that cannot be copied raised before too. The copy of a sampler's list was only read.

**The slices are fixed.** A plain tensor that is a part of a larger one is now cloned by itself, if it is within three levels of lists, tuples and dicts. That worker peaks at 1.1 GB.
`test_a_stream_of_slices_is_not_copied_with_all_that_they_are_cut_from` failed without it. Two slices in one batch no longer share memory.

**Attacked again.** Overlapping, transposed, expanded, unfolded, empty, quantized and conjugate slices, with a worker killed: all 380 batches were right, and the restart knew its order again. Nothing was found.
