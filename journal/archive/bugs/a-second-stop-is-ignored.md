# A job that had stopped once ignored a second request

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** Given a later end and asked to stop from step 30, it ran to 500.

**Cause.** The first launch's stop was still in the state, and a request was heard only if there was none.

**Fix.** A request always sets it, and a resume under another end clears it.

**Cost.** None.

**Test.** `test_a_job_that_has_stopped_and_is_given_a_later_end_stops_again_when_asked`.
