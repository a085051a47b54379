# A worker that read a long stream up to its place held up the job, and then ended it

**Fixed.**

**How it showed.** Three processes trained on an endless shuffled stream, with an `all_reduce` in each step. One was
killed and restarted. The others stood still while it read, and then all raised `CollectiveTimeout`. By default that
takes a read of half an hour. A resume in which one worker read for longer than the others ended the same way.

**Cause.** [Streams are now read up to their place](stream-begins-again.md), and that was done inside one turn of the
script's loop. A collective waits for a live worker, even an evicted one.

**Fix.** A thread goes on with the reading, and the worker keeps up with the job on spare batches. A restarted worker
does so after half of `step_timeout` or of the collectives' timeout, and any worker once the job has gone on without it.
While fewer than half of the workers give batches, each step waits as long again, so that steps are not used up.

**Test.** `test_the_others_sums_go_on_while_a_worker_reads_up_to_its_place`, in `tests/pytorch/test_long_streams.py`.

**Cost.** The job waits once, for up to half of `step_timeout`. With `num_workers=0` the stream's code then runs in
another thread, and draws from the global generators beside the script.

**A second fix.** After a resume, a worker that was at its place five times `step_timeout` before a quorum raised
`StepAborted`, since those that read handed in nothing. A reader now asks its ring how long a step has waited for it, and
goes on in the thread after `step_timeout`. While all read, no step waits, so such a resume is still exact. Test:
`test_a_worker_that_is_long_before_most_at_its_place_waits_for_them`.

**Attack.** A stream that shares a generator with the script gets another order, in a thread or not. `lost` missed that,
and [now counts it](a-stream-seeded-in-each-process.md). The fix has caused
[a stream that is bound to its thread to raise](a-stream-is-bound-to-its-thread.md), which is mended. The rest was only read: an epoch
that ends meanwhile stops the thread after one batch, and a stream that blocks for good holds up its worker there or at
its exit, as it would in any other read.
