# A lost worker takes over a run in lockstep

**Fixed.** No step was wrong.

**How it showed.** Seed 12885411456: `one side: a member of ring 3 wrote over ring 4`.

**Cause.** The first guess, a rival of ring 4, was wrong. w4 computed other bits, and ring 4 left it out. The others named it and ended, while it still waited for the store to note the loss.
It was then outside a short ring whose members were all dead, so it took that ring over, as an evicted worker may in other jobs. It wrote ring 5, with itself as the only member.
The checker took it for a member of ring 3, since a worker does not tell its driver of a short view in lockstep.

Ring 5 was short too, and could commit nothing. But the store then listed the faulty worker as the run's only member, and the sound ones as dead.

**Fix.** Nobody takes over a run in lockstep (`take_over` in `consensus/storing.rs`). That was the only way into such a run: requests for admission were already refused.

**Test.** The script `a_worker_that_lockstep_has_left_out_does_not_take_the_run_over` failed on 88 seeds of 200 before the fix. It has a planted bug.
