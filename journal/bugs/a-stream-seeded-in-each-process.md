# A stream that draws its seed once in each process repeats samples, and `lost` stays 0

**Open.**

**How it showed.** A stream shuffled by a seed that it drew when it was made. Resumed in mid-epoch, it repeated some
samples in place of others, and nothing said so.

**Cause.** Whether a stream has its old order is judged by opening it twice in the new process, where it is alike.

**Fix.** None yet. The repeats [cannot be avoided](stream-begins-again.md), but they could be counted. Left to try: keep
a checksum of each lane's first batch in the loader's state. A step's notes have two bits for each worker, so that needs
more of them, or a gather in each epoch.

**Test.** `test_a_stream_that_draws_its_seed_once_in_each_process_counts_its_repeats_as_lost`, in
`tests/pytorch/test_long_streams.py`, is expected to fail.

**Cost.** None.
