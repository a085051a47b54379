# A flush beside an owed round delivered nothing

**Fixed.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** A flush just after an owed round said `flushed`, and 1.43 of a step's sum stayed undelivered, with no write-off. A flush for the owed round's own step never came.

**Cause.** No flush took the owed sum, since the wrappers' plain steps must not. And an owed round counted as the answer to a request for a flush.

**Fix.** A plain step is a kind of its own, and a flush takes the owed sum. An owed round puts a flush off by a step. See [one book of requests](../one-book-of-requests.md).

**Test.** `test_a_flush_beside_an_owed_round_delivers_the_owed_sum`, `test_a_flush_comes_though_owed_rounds_are_asked_for_in_every_step`, and the simulator's promise `flush`.
