# An accepted rate was not the rate

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** A finished cosine that was taken out, or swapped for a `StepLR`, left the rate at 0. After `start_from` with a tenth of the
script's rate, an accepted rate was a tenth too.

**Cause.** Any gap between the saved rate and the replayed one was taken for a plateau's cut.

**Fix.** A scheduler that has gone or is of another class gives way to the new schedule's own rate. The state has the rates that `start_from` loaded.

**Cost.** None. A folder of 0.2.0 that began by `start_from`, with no scheduler, lacks those rates, and keeps the ratio.

**Test.** `test_an_accepted_rate_replaces_the_one_that_start_from_had_loaded`.
