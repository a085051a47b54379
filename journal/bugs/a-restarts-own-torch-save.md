# Open: a restarted script's own `torch.save` replaces a later step

**Now.** A limit that stock DDP has too, which `tests/integrations/test_stock_limits.py` shows.

**Found by.** An earlier round's list of known bugs, shown again by a script.

**How it showed.** A script with no code to resume calls `torch.save` on one name. All restart at step 45, and step 10 replaces step 40, as under torchrun.

**Cause.** ringsum is never told of that file. With `model.save`, step 40 is kept.

**Tried.** [Refusing such a restart](../archive/bugs/step-0-overwrites-a-checkpoint.md) also barred scripts that write a name for each step.

Then a restart that had heard of no earlier step wrapped `torch.save`, and moved an older file aside. That kept step 40, and was undone:

- Beside the new file, the copies spoilt a script that averages all in its folder of snapshots.
- Wherever they lay, a script that resumes from weights and its own count got one more at each restart. On a disk with room for three, its save was torn, and it never ran again.
- A warm start, and a loop that counts from 1, passed for resumes and kept nothing.

**Test.** `test_a_restart_that_does_not_resume_keeps_the_later_save`, which is expected to fail with `torch.save`.
