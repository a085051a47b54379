# The watch for signalled outsiders cut an ordinary leave short

**Fixed. A fix caused it, and it was never released.**

**Found by.** Four older tests of how a `Job` ends, before any release.

**How it showed.** A signalled worker stepped out, and then wrote its residual off.

**Cause.** [The new watch](a-worker-evicted-as-slow-ignores-sigterm.md) ends the call of a signalled worker that the view lacks, and the view also lacks one that has stepped out.

**Fix.** A leave first ends the watch, under a lock. If a call has been ended already, the leave waits for that to arrive.

**Test.** The tests of leavers in `test_job_endings.py`.
