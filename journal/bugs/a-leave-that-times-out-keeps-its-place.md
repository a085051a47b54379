# A leave that timed out kept its place

**Fixed.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** Three of six workers left, one after another, and each ran out of time or got Ctrl-C. The quorum stayed 4, and the third leave stopped the job.

**Cause.** Such a leaver counted as [closed](a-closed-workers-place-is-kept-for-ever.md).

**Fix.** A member that closes while it is leaving gives its place up at once.

**Test.** `test_a_leaver_whose_time_runs_out_gives_its_place_up`.
