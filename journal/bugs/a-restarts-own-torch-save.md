# Open: a restarted script's own `torch.save` replaces a later step

**Found by.** An earlier round's list of known bugs, shown again by a script.

**How it showed.** A script with no code to resume calls `torch.save` on one name. All restart at step 45, and step 10 replaces step 40, as under torchrun.

**Cause.** ringsum is never told of that file.

**Fix.** None was found. A script that writes a name for each step, or only copies its state, makes the very same calls to ringsum, and is promised a restart that runs as under DDP. [An earlier guess](step-0-overwrites-a-checkpoint.md) barred such restarts. With `model.save`, step 40 is kept.

**Cost.** None.

**Test.** `test_a_restart_that_does_not_resume_keeps_the_later_save`, which is expected to fail with `torch.save`.
