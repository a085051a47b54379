# A small step that loses a reader commits with less than an eighth of a full one

**Open.**

**How it showed.** The check of the promises saw a step of 4 samples in place of 48, at the end of a first epoch. Every
sample still counted once.

**Cause.** A step's size is judged when it is dealt. An epoch's last one may have just over an eighth, on two workers,
and the ring commits it without one that has died.

**Fix.** None yet. Two were thought through, and not built. To deal larger last steps only moves the edge, since any
step may lose all but `min_workers`. To have all ignore the committed sum would lose the earlier residuals that are in it,
and keep the rounding of a gradient that never counted, which is worse than one noisy step. Left to try: have the ring
itself abort a step whose members weigh too little, before it commits, and deal its samples again.

**Test.** `test_a_small_step_that_loses_a_reader_still_has_an_eighth_of_a_full_one`, in
`tests/pytorch/test_small_steps.py`, is expected to fail.

**Cost.** None.
