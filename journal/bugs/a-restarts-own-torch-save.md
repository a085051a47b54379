# A restarted script's own `torch.save` destroyed a later step

**Found by.** An earlier round's list of known bugs, shown again by a script.

**How it showed.** A script with no code to resume calls `torch.save` on one name. All restart at step 45, and step 10 replaces step 40, as under torchrun.

**Cause.** ringsum was never told of that file.

**Fix.** In a restart whose wrapper has heard of no earlier step, `torch.save` first moves an older file into the working folder. Keeping it beside the new one spoilt a script that averages all that its folder of snapshots holds. The name still goes back to step 10, as the script asks. [An earlier guess](step-0-overwrites-a-checkpoint.md) refused such restarts, and so also barred scripts that write a name for each step.

**Cost.** Such a restart wraps a private class of `torch.serialization`, and keeps one more file for each name. A script that resumes from weights alone pays that too.

**Still open.** Any other writer, a file that cannot be linked into the working folder, and the hook, which cannot tell whether its script has resumed.

**Test.** `test_a_restart_that_does_not_resume_keeps_the_later_save`, whose case of `open` is expected to fail, and `test_a_scripts_own_save_is_kept_only_by_a_restart_that_has_not_resumed`.
