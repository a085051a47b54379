# The simulator's checker counted on a member that had missed a tie's retry

**Fixed**, in the checker. The sweep of fresh schedules found it, at seeds 5601001244 and 5601088205.

**How it showed.** Two members tied. One was then evicted, and a restart took its place in the retry. That died once the other was ready, and the view that ended the ring admitted the evicted member again. All ended, and the checker called that needless.

**Cause.** The result was already in, on the word of one side of a tie, so [all must end](a-tie-lets-the-wrong-member-go-on.md). The checker excuses that if no two of the tied ring are left, and counted the one that had just come back.

**Fix.** A member that was out of the failing worker's last ring does not count.

**Test.** `a_member_that_returns_after_a_retry_cannot_vouch_for_it`.
