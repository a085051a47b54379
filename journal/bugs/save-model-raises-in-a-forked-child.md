# `accelerator.save_model()` raises in a forked child

**Open**. A tester of [the same fix for `accelerator.save()`](a-replaced-run-saves-over-the-next.md#attack) found it. It is older than that fix, which is no worse.

**How it showed.** The child raised "a ring does not survive a fork", and wrote no model. Its parent did not look at its exit code, and the job exited 0.

**Cause.** Unlike `accelerator.save()`, `LoneSaves.save` uses the ring without asking whether this is the process that joined it.

**Test.** `test_accelerate_saves_a_model_in_a_forked_process` is expected to fail.
