# A thread that was stuck on a disk stopped everyone

**How it showed.** A page of one worker's residual never came. All waited in `allreduce` for ever, and nothing was logged.

**Cause.** That worker had handed in and answered every ping, so no timeout covered it.

**Fix.** A worker fails aloud once jobs have been out for `step_timeout`, and at least 6 s, with none coming back. Only time in which its process runs counts. Eviction would not do, since the thread holds the backend.

**Test.** The simulator's script `a_worker_whose_job_never_ends_gives_up_its_place`, with its planted bug.

**Cost.** The stuck process may not exit until it is killed, since its caller's gradient is still being read.

## Attack

The watchdog failed nobody when a caller held the GIL for 9 s with `step_timeout=3`, or when workers were stopped for four fifths of the time with `step_timeout=30`. A disk that is slow and not stuck was not tried.
