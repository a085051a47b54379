# Lightning 2.4 resumes otherwise than an unbroken run

**Open.** The sweep of signals found it, on the oldest releases.

**How it shows.** After a resume inside an epoch, the batches are those of an unbroken run, but later scores are not. Release 2.6 agrees.

**Cause.** By reading, 2.4's own loop steps an epoch's schedulers twice in the epoch that it has resumed. It also runs that epoch's start, and a validation that it had made, again.

**Attempt.** None. Clearing the loop's `restarting` once the resumed epoch has begun is the first thing to try.

**Test.** Lightning's cases of `test_signal_sweep.py`, which may fail under `make oldest-frameworks`.
