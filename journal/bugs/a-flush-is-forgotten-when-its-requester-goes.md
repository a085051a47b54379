# A request was forgotten when its worker went

**Fixed.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** After `feed_optimizer()`, a worker asked for a flush, finished its step, and left. No owed round came. A death or a skip dropped the request too.

**Cause.** The request waited in that worker's Python until its step began.

**Fix.** Every round tells all members of the requests that are open. See [one book of requests](../one-book-of-requests.md).

**Cost.** A roll carries at most eight requests of each kind, which is under 100 bytes in a usual run. A worker's ninth is told to the others once an earlier one has been answered.

**Test.** `test_a_request_for_a_later_step_outlives_the_member_that_made_it`, and the script `a_request_outlives_the_worker_that_made_it`.
