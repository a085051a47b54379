# A log that ended in a gap hid its whole checkpoints

**Found by.** The seeded test of operators, once it also restored old logs in place.

**How it showed.** The launch advised a new folder, though two checkpoints were whole.

**Cause.** A gap keeps nothing and has no parent, so no checkpoint seemed to lead to it.

**Fix.** The advice looks past it, as a rollback does.

**Cost.** None.

**Test.** `test_nothing_that_operators_do_makes_a_launch_lose_a_file`, with restores and seed 11 on a disk.
