# A whole residual was written off, since its copy was stale

**How it showed.** A process started while its frozen predecessor held the files, and copied them. The predecessor woke,
counted in a step and was killed, and the residual was written off (`restart_loses_residual_of_good_disk`).

**Cause.** The files were copied once, at the start.

**Fix.** A worker that has only a copy, and lacks the version that a view gives it, reads the files again before it asks
for admission. That does not cover a ring which cannot evict the predecessor without the new process: there the loss
remains, and is announced.

**Test.** `test_a_residual_is_read_again_if_its_earlier_life_has_counted_meanwhile`.

**Cost.** One more copy of the files, in that case alone.

**Attack.** In 2 of 4 runs of the reproducer w2 exited 1. The one that was traced is a race in the script, which says that
the first life has frozen before it has: the second was rightly told that a worker of its name is running. Such a run
says OK without reaching the fault. The other two ended with three members, and no write-off.
