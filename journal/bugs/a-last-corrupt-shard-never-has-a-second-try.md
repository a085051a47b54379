# A last corrupt shard never has a second try

**Fixed.**

**Found by.** An attempt to break the new rules of blame.

**How it showed.** With a short `straggler_wait`, a corrupt shard at the data's end was never dropped, and the job spun.

**Cause.** Reading it twice made the second worker late, and an absent seat's card went to the first idle seat, which had reported it.

**Fix.** Seats on which a batch has failed get the last cards last.

**Test.** `test_a_corrupt_last_shard_has_its_second_try_though_that_makes_its_worker_late`.
