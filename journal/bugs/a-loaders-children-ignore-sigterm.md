# A loader process's children ignored SIGTERM

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** A `read` that ended its decoder with `terminate()` and `wait()` hung.

**Cause.** The loader ignored the signal, and that is inherited.

**Fix.** It has a handler, and a session of its own. The first fix had only the handler, and a trial of it found that a signal to the job then killed
decoders, whose half items and shards counted. So a loader that is signalled also reads again what it was reading.

**Cost.** After a signal to every process, a loader with a decoder reads past its open shards again.

**Test.** `test_a_program_that_a_loader_process_starts_is_ended_by_sigterm`.
