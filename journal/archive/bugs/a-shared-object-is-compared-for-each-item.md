# An object that all items share is compared once for each

**Found by.** A reading of 0.2.0's documents and journal.

**How it showed.** The check of 20,000 items that share a vocabulary took over 25 s.

**Cause.** The digest is of each item's whole text.

**Fix.** Stored folders hold that digest, so it stays. But the text of a long part is kept, and only hashed again. A part that holds arrays is still read for each item, since each reading counts in the sums.

**Cost.** None. In one run of each, 20,000 items that share 5,000 words took 0.9 s of processor time, and 141 s under 0.2.0. 3,000 long items that share nothing took 1.4 s and 1.7 s. The digests were the same.

**Test.** `test_an_object_that_all_items_share_is_read_only_a_few_times`, `test_long_items_have_the_digests_that_earlier_folders_hold`.
