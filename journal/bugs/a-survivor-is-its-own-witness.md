# A survivor could be its own witness

**Fixed.**

**Found by.** Reading the code against the documents of S3 and NFS.

**How it showed.** Only in a simulated run. A survivor whose bits differed from the other's marked its own save as agreed.

**Cause.** A refused create was taken for a second survivor with the same hashes. A create whose reply was lost is sent again, and is refused by its own file.

**Fix.** The offer names who made it, and a witness reads that back.

**Test.** `test_a_survivor_whose_reply_was_lost_is_not_its_own_witness`.
