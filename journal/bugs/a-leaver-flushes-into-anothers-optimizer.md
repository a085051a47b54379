# A leaver could flush into another worker's optimizer

**Fixed.**

**Found by.** A reading of the code at 02a09384.

**How it showed.** A worker that had not called `feed_optimizer()` left a ring that was at its `min_workers`. The others, which had called it, were given a flush.

**Cause.** The leaver alone chose its way out.

**Fix.** The roll says whether any member feeds an optimizer, and the way out is then an owed round.

**Test.** `test_a_leaver_sends_no_flush_to_another_members_optimizer`.
