# An accepted `T_0` kept the old period's place

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** From step 9 the rates were 0.089 and 0.081, where a new run has 0.028 and 0.019.

**Cause.** Only the replayed rate was kept, and not the scheduler's replayed state.

**Fix.** The state is kept too, and the momentum. A scheduler that the old settings do not replay to its present state, as after `step(epoch)`, is
refused.

**Cost.** None.

**Test.** `test_an_accepted_schedule_has_the_rates_of_a_new_run`.
