# Leavers end a job whose other workers are away

**Partly fixed.**

**Found by.** The checks of promises, in `sum` 168316540. A later trial met it at the default `min_workers`, with two of four paused.

**How it showed.** All members of a ring left while the other workers were evicted. `leave()` returned `True` at once, and those workers came back to a dead job.

**Cause.** Leavers took a ring in which nobody stays for the end of the job.

**Fix.** They now stay for half of their timeout, and make no step once they know that all are leaving. A worker that returns replays and is admitted, and the leavers then flush as usual. Otherwise `leave()` returns `False`.
We also tried refusing a view that keeps only leavers. It mended none of 100 schedules, since the script comes to `leave()` only after the eviction.

Two more cases returned `True` for a dead job. A view forgot a worker that it had written off, and now names the last 16 that may be alive. Nobody stays for those, since their steps are not kept, and `leave(inf)` would never end.
And leavers with no residual went without a vote, so neither knew of the other. They now see that in the reports of the stopped ring. We found this one by reading.
An independent check on real processes showed that they then returned `False` without staying: at 32 bits, two left within 0.2 s, and the third got `RingDead` 4 s later.
So while a worker may return, a leaver with no residual now stays for one round, whose roll says whether all are leaving.

**Left.** Wherever this page says `False`, `leave()` now raises `RingDead`, since scripts ignored the value. The job still ends if the others stay away for longer than the caller's timeout allows, or need a copy of the model. A leaver cannot give one: its script may have called `leave()` before it applied its last step, and the copy would be silently wrong.

**What the fix caused.** Of two that left 2 s apart, the first admitted nobody, since its round was under way. It now stops a slow round for that, and the trial passes. The test's staggered case passed even before.
Two that left at once learnt of each other by one step with no member. Their heirs replayed it, and a script that divides by its sums got NaN. The roll now says whether any member is staying. If none is, the leavers withhold their votes until the stay is over, so an heir's admission voids the attempt.

**Cost.** A job whose workers all end by `leave()` takes up to 30 s longer if one is away. A leaver with no residual then waits for the others' next step, for half its timeout at most, and asks for a flush like any other. If one went silent and was replaced under another name, the last `leave()` returns `False`. The view and the roll each have a new field.

**Test.** `test_the_last_members_stay_until_those_that_they_went_on_without_are_back`, `test_the_last_member_is_told_that_the_job_ends_though_the_other_is_written_off` and `test_the_last_members_are_told_that_the_job_ends_though_they_need_no_flush`. `a_job_outlives_a_leaver_that_was_cut_off_from_all_the_rest`, whose cut outlasts the stay, is expected to fail.
