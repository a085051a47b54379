# Residuals grow with short-lived workers

**Partly fixed.** It remains in jobs that hold back: those under `join`, and most of those without PyTorch's Adam.

**Found by.** The studies of [handing over](../handing-over-a-residual.md) and of [the owed sum](../the-owed-sum.md).

**How it showed.** Where workers last for 190 steps, the residuals' energy kept growing. Frequent exact saves seemed to do the same.

**Cause.** An owner holds back about eleven steps' worth of any steady mean in the gradients. A leaver hands that to senders, which repay ever less as their debt grows, and the new owner holds back afresh.

These are the residuals' energies over a sum's, in each quarter of 96,000 steps, with eight members and a mean as large as the noise. The move comes every 24 steps.

| | no holdback | the holdback |
|---|--:|--:|
| an exact save | 0.46, 0.45, 0.46, 0.45 | 18.2, 18.6, 18.6, 18.6 |
| a member is replaced | 1.08, 0.99, 1.08, 1.05 | 8e5, 1e7, 4e7, 9e7 |

**Fix.** Jobs with Adam no longer hold back. Exact saves level off either way.

**Not done.** A sender could repay a fixed part of each step, however large its debt. That would deliver a spike's error in one direction for thousands of steps, which [the two accounts](../two-accounts.md) are there to prevent.

**Test.** `frequent_exact_saves_leave_residuals_bounded_where_gradients_have_a_steady_mean` and `short_lived_members_leave_residuals_bounded_without_the_holdback`. `short_lived_members_leave_residuals_bounded_with_the_holdback` is expected to fail.
