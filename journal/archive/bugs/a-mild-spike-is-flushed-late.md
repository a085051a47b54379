# A mild spike just before step 100 is flushed a step late

**Fixed.** It cost accuracy in one step, and lost nothing.

**How it showed.** At 64 workers and 2 bits, a spike of 6 times in step 98, with a view change in one of the next two
steps, has 25 to 30 times the usual error in the third step after it. Of 30 steps tried, with spikes of 5.5 to 6.5 times,
it is the only one.

**Cause.** A spike of 6 times is just under the limit for a flush. We first blamed the feedback, which doubles at step 100. The cause was
the holdback, which begins there and leaves each sum 0.64 of its energy. The watch took that for a fall, which brought its older estimate of the residuals over the limit.

**Fix.** The watch's estimates are scaled by the same factor as the holdback begins. The bits of ordinary steps are unchanged.

**Test.** `so_it_is_across_the_hundredth_step_with_a_view_change`.

The older test of spikes that failed when its rings were settled for only 100 steps is not this. It compared the residual
after the holdback had begun with that before, which is 1.45 to 1.53 times as large at 8 workers and 2 bits with no spike
at all, against a limit of 1.5. The tests now run in both steady states, and across step 100 against a ring of the same age.
