# `accelerator.save_model()` raises in a forked child

**Fixed.** A tester of [the same fix for `accelerator.save()`](a-replaced-run-saves-over-the-next.md#attacked) found it. It is older than that fix, which is no worse.

**How it showed.** The child raised "a ring does not survive a fork", and wrote no model. Its parent did not look at its exit code, and the job exited 0.

**Cause.** Unlike `accelerator.save()`, `LoneSaves.save` used the ring without asking whether this is the process that joined it.

**Fix.** A child goes by where the job was at the fork. It writes if its parent would have, in the turn of an export, so a slow child replaces no later model. So it does under Trainer.

**Test.** `test_accelerate_saves_a_model_in_a_forked_process` and `test_a_slow_childs_model_replaces_no_later_one_though_rank_0_is_lost`.

**Cost.** The workers know nothing of a child's save. Nobody takes it over, and it is not the job's result. It [now asks the store](a-replaced-runs-child-saves-over-the-next.md) whether its run has been replaced.

**Attacked.** By reading only, which found nothing.
