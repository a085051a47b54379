# An order that refilled one list gave its last batch throughout

**Fixed.**

**Found by.** A model that read the code.

**How it showed.** Every batch of the epoch had the same items.

**Cause.** The job kept the lists that a generator yielded.

**Fix.** It copies them.

**Cost.** One copy of each batch's indices.

**Test.** `test_an_order_may_yield_one_list_that_it_fills_again`.
