# A script that logged the loader's epoch on resuming lost an epoch

**Fixed** by an error if the script reads `loader.epoch` only when it resumes, and **given up** if it does so before every run's loop. The attack on
[the resume at an epoch's end](resume-skips-the-epochs-end.md) found it, and it came with that fix.

**How it showed.** A script printed "resumed in epoch", counted its epochs from `step // 1000`, and resumed from an epoch's last step. Its first epoch had no batch.

**Cause.** Any read of `loader.epoch` after the load was taken for `range(loader.epoch, n)`, which owes the last epoch's end.

**Fix.** That loop reads it in a fresh run too. The state now says whether the job began without doing so, and a read then proves nothing: the resume raises before its
first step, and gives the line to write. The flag goes with every copy and later checkpoint.

**Test.** `test_a_script_that_logs_the_loaders_epoch_and_counts_by_a_constant_loses_no_epoch`. Its cases `on resuming` failed without the fix, and `always` is expected to fail.

**Cost.** `first = loader.epoch if resumed else 0` makes the same calls, and is refused at such a resume too, unless it gives its epoch to `set_epoch`. The state has the key
`counts_apart`; old states load, and resume as they did. It differs between workers if only some read `loader.epoch` before the first loop.

**Given up.** A script that logs it in every run makes the calls of `range(loader.epoch, n)` in every run, and needs the opposite answer. All that is left is to refuse both,
by deleting `counts_by_ours`. A documented loop that is right would then fail at a requeue, and always if its saves fall on its epochs' ends.

**Attack.** With `loader.epoch` read on rank 0 alone, loops over `epochs(n)` and `range(loader.epoch, n)` resumed from an epoch's last step with every sample, the latter also after a look at a batch.
With a count of the script's own, the other two raised and no step was made, but rank 0 waited for them, aloud, until it was stopped a minute later.
