# A stream that is bound to its thread raises on a long way to its place

**Open.** [Another fix](a-long-stream-holds-up-the-job.md) caused it, and stays, since the old bug ended the whole job.

**How it showed.** A stream that read from SQLite with `num_workers=0` raised `ProgrammingError` once a thread took over
its reading. That ends its worker, and the fourth restart reseeds the stream.

**Cause.** The stream is opened in the script's thread, and read on in another.

**Fix.** None yet. To fall back on the script's thread would hold up the job again. Left to try: keep such a stream in
one thread of its own, from its opening to the epoch's end.

**Test.** `test_a_stream_that_is_bound_to_its_thread_is_read_up_to_its_place`, in `tests/pytorch/test_long_streams.py`,
is expected to fail.

**Cost.** None.
