# A joiner gave up just after it was offered a copy

**Fixed.**

**Found by.** `test_a_joiner_that_gets_no_further_gives_up_and_warns_of_its_model`, which [had been flaky](../../flaky-tests.md), and failed again on starved cores.

**How it showed.** `join` raised that "the model stopped coming after 0 of 4194304 bytes".

**Cause.** Only a chunk counted as progress. A ring that is not stepping makes its offer after 2 s, so the first chunk had only the rest of `join_timeout`.

**Fix.** The first offer counts too. Later ones do not, or a joiner whose offers all come to nothing would never give up.

**Cost.** Such a joiner may give up later, by up to one `join_timeout`.

**Test.** `test_the_wait_for_an_offer_leaves_the_first_chunk_a_whole_timeout`.
