# While workers were gone, a step could have under an eighth of a full one

**Fixed.** The check of the promises found it (P78, `training` 979937047).

**How it showed.** With three of five workers left, an epoch's last step had 9 samples, where a full one has 75. Every sample counted once.

**Cause.** The dealer took its eighth of the workers that it was dealing to, and so asked for 6. That number decides how the last two steps are cut, what is postponed, and what is void.

**Fix.** It is taken of the workers that the job began with, or of more if it has grown. Each pass records that number, so a job of another size cuts a checkpoint's pass as it was cut.
With under a quarter of the workers left, a step needs half of what they can take. More would make nearly every step void in which one is late.

**Test.** `test_a_full_step_is_still_one_of_all_the_workers_while_some_are_gone`, in `tests/pytorch/test_small_steps.py`.

**Cost.** In 6,000 simulated runs with a minority gone at random, 646 of 488,000 steps were too small, and now none is. That leaves out steps with a sample on trial, which are
[meant to be small](../../../docs/data.md): 28 before and 3 now. Void steps went from 88 to 141, and epochs that postpone samples from 1,693 to 2,062 of 24,000.

**Attacked.** Only by reading, which found nothing. The test fails on the code before.
