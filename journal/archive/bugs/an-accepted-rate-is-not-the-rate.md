# An accepted rate was not the rate

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** A finished cosine that was taken out, or swapped for a `StepLR`, left the rate at 0. After `start_from` with a tenth of the
script's rate, an accepted rate was a tenth too.

**Cause.** Any gap between the saved rate and the replayed one was taken for a plateau's cut.

**Fix.** A scheduler that has gone or is of another class gives way to the new schedule's own rate. The state has the rates that `start_from` loaded.

**Cost.** A folder of 0.2.0 lacks those rates, so a new rate with no scheduler reads `start_from` again if the saved rate is not the script's old one. If that file has gone, the change is refused.

**Test.** `test_an_accepted_rate_replaces_the_one_that_start_from_had_loaded`.
