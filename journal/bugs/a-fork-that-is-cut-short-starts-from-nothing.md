# A fork that was cut short started from nothing

**Fixed.**

**Found by.** Reading, and then the random test of folders.

**How it showed.** A fork failed between its two entries of the log. It could not be made again, and a launch in its folder started at step 0.

**Cause.** Its first entry was an ordinary claim.

**Fix.** The first entry is of the kind `fork`, and comes before the files. A log that ends in one refuses launches, and another fork completes it.

**Test.** `test_every_reader_finds_every_save_that_was_reported`.
