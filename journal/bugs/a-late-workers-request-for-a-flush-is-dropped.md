# A late worker's request was dropped

**Fixed.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** After `feed_optimizer()`, a worker asked for step 15, and was frozen around that step. No owed round ever came.

**Cause.** Python forgot each request for a step that the worker had passed, also by replay.

**Fix.** A request waits in the core until a round of its kind has answered it. See [one book of requests](../one-book-of-requests.md).

**Test.** `test_the_request_of_a_worker_that_was_away_for_its_step_is_answered_later`.
