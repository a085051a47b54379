# Leavers end a job whose other workers are away

**Partly fixed.**

**Found by.** The checks of promises, in `sum` 168316540. A later trial met it at the default `min_workers`, with two of four paused.

**How it showed.** All members of a ring left while the other workers were evicted. `leave()` returned `True` at once, and those workers came back to a dead job.

**Cause.** Leavers took a ring in which nobody stays for the end of the job.

**Fix.** They now stay for half of their timeout, and make no step once they know that all are leaving. A worker that returns replays and is admitted, and the leavers then flush as usual. Otherwise `leave()` returns `False`.
We also tried refusing a view that keeps only leavers. It mended none of 100 schedules, since the script comes to `leave()` only after the eviction.

**Left.** The job still ends if the others stay away for longer, or need a copy of the model, which a leaver does not give. Nobody waits for a worker that has been written off.

**What the fix caused.** Of two that left 2 s apart, the first admitted nobody, since its round was under way. It now stops a slow round for that, and the trial passes. The test's staggered case passed even before.
Still open, with no test: two that leave at once learn of each other by one step with no member. Their heirs replay it, and a script that divides by its sums gets NaN. Learning it by a view change would stall any ring whose store is down.

**Cost.** A job whose workers all end by `leave()` takes up to 30 s longer if one is away.

**Test.** `test_the_last_members_stay_until_those_that_they_went_on_without_are_back`. `a_job_outlives_a_leaver_that_was_cut_off_from_all_the_rest`, whose cut outlasts the stay, is expected to fail.
