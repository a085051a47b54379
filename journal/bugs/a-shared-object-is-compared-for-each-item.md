# An object that all items share is compared once for each

**Open.**

**Found by.** A reading of 0.2.0's documents and journal.

**How it showed.** The check of 20,000 items that share a vocabulary took over 25 s.

**Cause.** The digest is of each item's whole text.

**Tried.** Nothing was built. Hashing the object once would change the digest, which stored folders hold. `version=` skips the check.

**Test.** `test_an_object_that_all_items_share_is_read_only_a_few_times` is expected to fail.
