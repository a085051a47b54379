# The drill misses a counter with a period of three

**Fixed.**

**Found by.** A black-box check at 02a09384.

**How it showed.** An undeclared counter updated a declared average in every third step. At its defaults the drill said that the script had passed. A real pause and resume ended with another average. With a period of four, the drill exits 1.

**Cause.** The drill resumes at `steps // 2 | 1`, which is odd, but is 51, or 3 × 17. The counter has just come round there. A job of 50 steps resumes at 25, and so hides a period of five.

**Fix.** The drill resumes at the first prime from the middle on.

**Cost.** None.

**Test.** `test_an_undeclared_counter_that_acts_in_every_third_step_is_found`.
