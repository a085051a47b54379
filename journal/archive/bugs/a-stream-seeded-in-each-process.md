# A stream that drew its seed once in each process repeated samples, and `lost` stayed 0

**Fixed.** The repeats [cannot be avoided](stream-begins-again.md), but they are counted.

**How it showed.** A stream shuffled by a seed that it drew when it was made. Resumed in mid-epoch, it repeated some
samples in place of others, and nothing said so. So did one that seeded a generator from which the script drew too.

**Cause.** Whether a stream has its old order was judged only by opening it twice in the new process, where it is alike.

**Fix.** A worker sends a checksum of its batch with the step's notes, and all keep each lane's latest in the loader's
state. A stream that is read up to its place must have that batch there, or the rest of its epoch is counted in `lost`.

**Test.** `test_a_stream_that_draws_its_seed_once_in_each_process_counts_its_repeats_as_lost`,
`test_a_stream_that_shares_its_generator_with_the_script_counts_its_repeats` and
`test_every_worker_has_its_turn_to_mark_a_batch_and_spoils_no_note`, in `tests/pytorch/test_long_streams.py`.

**Cost.** One checksum of a batch in each step of a stream, and two more numbers for each worker in the loader's state.
Older states load, and have no checksum. A step is no larger, since the checksums use floats that the notes leave spare.
So more than 88 workers take turns: each has one in every four steps at 256, in 84 at 1,000, and none above 1,140.
A lane that has yet to have its turn in an epoch is judged as before. Only one batch is compared, three levels deep.

**Attack.** Two new bugs, fixed. A batch whose keys come from a set has another order in each process, so an exact resume
counted the rest of its epoch in `lost`. And a mapping that raises when it is read, as a closed `np.load` does, ended a healthy
run. Test: `test_a_stream_resumes_with_nothing_lost_whatever_its_batches_hold`. A batch that holds its process's id or host
is still counted in `lost`, which is only a bound.
