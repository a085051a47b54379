# The recipe's fault test took a step without members for an update

**Fixed, in the test.** The system was right.

**How it showed.** `test_it_survives_a_kill_of_rank_0_a_freeze_and_a_resume_on_fewer_workers` failed once on busy cores, after its first fleet. That message was
lost, so it is not certain that it was this. Of 27 shortened runs that moved the restart and the freeze about, one failed there: from batch 28 on,
every checkpoint's optimizer had made one update fewer than the script had counted batches.

**Cause.** On a busy machine the restart of rank 0 is slow, so the freeze that follows it comes at the end of epoch 0. If the frozen worker has the only
batch of the last step, that step has no member and changes nothing, and the batch is dealt again in one step more. The script counts both steps, and
the test demanded an update for each. Freezing that worker after batch 26, with rank 0 just back, gave such a step in 3 runs of 3.

**Fix.** A worker that is never lost says which steps had no member. The optimizer must have made exactly one update for each other step, and at most
three may be empty. It costs nothing.
