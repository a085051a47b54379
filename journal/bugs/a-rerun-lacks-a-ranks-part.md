# A job succeeds without what a lost rank was to write after its `Job`

**Open.**

**Found by.** An independent attempt to break the latest fixes.

**Cause.** The rerun leaves that seat empty, and does not need it.

**Fix.** None has been tried.

**Test.** None yet.
