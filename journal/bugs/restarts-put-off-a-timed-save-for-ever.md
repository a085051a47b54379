# Restarts put off a timed save for ever

**Fixed.**

**Found by.** A black-box check of saves at 02a09384.

**How it showed.** With `save_every="30s"`, and one of three workers restarted every 8 s, the job made 1,594 steps and never saved.

**Cause.** Each process timed the interval from its own start.

**Fix.** The scribe's note tells the age of the last save, and a copy of the state carries it (`job/interval.py`). The Unix time of the last confirmation would not do, since a worker whose clock is ahead would ask for saves without end.

**Cost.** About 25 bytes a round from one worker, in jobs that save by time.

**Test.** `test_a_save_by_time_comes_though_no_worker_lives_for_that_long`.
