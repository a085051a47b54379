# A longer cosine after a warm-up stayed at 0

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** With the new `T_max` accepted, all 40 further steps had the rate 0.

**Cause.** Two schedulers were replayed one after the other, and the second overwrote the first's rate.

**Fix.** Each is replayed alone. With several on one optimizer, a change is followed if it scales all of them alike, or if stepping them together
gives the saved rate. Otherwise only the script knows when it steps which. Any other is refused before a step.

**Cost.** Such a script must use `SequentialLR`, or set its rate from `job.step`, to change its schedule's shape.

**Test.** `test_a_change_whose_rates_cannot_be_told_is_refused_before_any_step`.
