# A script's own scheduler undid an accepted rate

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** The accepted 0.01 lasted one step, and then 0.1 was back.

**Cause.** The scheduler had saved the old rate, and was no `LRScheduler`, so nothing put the new one in.

**Fix.** A new rate is refused if another declared object holds that optimizer, or had the new rate in its state until the load. So is an accepted
change that the load undoes in such a scheduler. Merging was not chosen, since the next step's rate would be a guess.

**Cost.** The state has the first numbers of such schedulers. A number that a dict derives from the rate, such as a tenth of it, is still not seen.

**Test.** `test_a_change_whose_rates_cannot_be_told_is_refused_before_any_step`.
