# A job succeeds without what a lost rank was to write after its `Job`

**Ended since.** The launch [says whose scripts it needs](../../a-name-serves-one-job.md), by default all. The account below is of the time before.

**Partly fixed.**

**Found by.** An independent attempt to break the latest fixes.

**How it showed.** The launch gave 0, and one rank's part was missing.

**Cause.** The rerun left that seat empty, and did not need it.

**Fix.** [The rule for what follows a `Job`](../what-follows-a-job.md) leaves no seat empty. **It stays open** for a rank other than 0 that is lost for good before its agent has stated the `Job`'s end. The documents promise success without such a worker, so the launch only names it.

**Cost.** See that rule.

**Test.** `test_what_a_lost_host_had_begun_after_its_job_runs_again_with_all_ranks_or_none`. `test_a_launch_succeeds_only_if_each_rank_has_run_what_follows_its_job` is expected to fail.
