# A stream that was bound to its thread raised on a long way to its place

**Fixed.** [Another fix](a-long-stream-holds-up-the-job.md) had caused it.

**How it showed.** A stream that read from SQLite with `num_workers=0` raised `ProgrammingError` once a thread took over
its reading. That ended its worker, and the fourth restart reseeded the stream.

**Cause.** The stream is opened in the script's thread, and read on in another.

**Fix.** A thread of its own would fail a connection that the script had opened. So a stream that raises in the thread is
opened again in the script's, and read by turns with its steps: for as long as the last step took, and a second at most.
Any other error comes again there, and reaches the script.

**Test.** `test_a_stream_that_is_bound_to_its_thread_is_read_up_to_its_place` and
`test_a_stream_that_is_bound_to_the_scripts_thread_is_read_between_steps`, in `tests/pytorch/test_long_streams.py`.

**Cost.** Such a stream is read twice up to where it raised. The job may go at half its speed while it is read.

**The fix had a bug, fixed.** A stream that returns one generator from every `__iter__` is empty once it has raised, so the second reading took a real error for
the stream's end, and counted nothing as lost. A second reading that ends before the first did now raises the first's error:
`test_an_error_is_not_taken_for_the_end_of_a_stream_that_cannot_be_opened_again`.
That was attacked by reading. The thread starts only after one batch, so a second reading that is empty always falls short. One that goes as far as the first raises nothing.
