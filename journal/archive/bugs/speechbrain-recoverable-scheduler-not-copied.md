# A restarted SpeechBrain worker lacked a scheduler

**How it showed.** With a `NoamScheduler` among the checkpointer's recoverables and not in `hparams`, every restart raised
`Diverged`.

**Cause.** The recoverables left schedulers to another part, which looked only in `hparams`.

**Fix.** That part looks in both.

**Test.** `tests/pytorch/test_lost_writers.py`, its `speechbrain` cases, whose scheduler is only a recoverable.

**Cost.** None.
