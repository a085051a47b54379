# A collective waited past its timeout

**How it showed.** One worker could open no more connections. Steps went on over the open links, but all waited for ever in a barrier with `timeout=10`.

**Cause.** A timeout was only ever an agreed answer, and nothing reported that a collective's own calls failed.

**Fix.** Three calls in a row that time out raise a suspicion that no answer on the ring's link withdraws, so one end is evicted. Each caller also gives up by itself with `StepAborted`: 18 s after its timeout, or sooner if the ring is known to be blocked. A ring that is merely too short to step no longer counts toward `quorum_timeout`.

**Test.** `test_a_collective_goes_on_without_a_member_that_can_open_no_connection` and `test_a_collective_whose_members_cannot_agree_raises_after_its_timeout`.

**Cost.** A call with a short `timeout` no longer rides out a blocked ring for `quorum_timeout`.

## Attack

Three workers, each stopped for four fifths of the time, made sums of 2 MB, and nobody was evicted. Broken, and fixed: after the new `StepAborted`, [the next sum got the aborted one's answer](aborted-collective-answers-the-next.md).
