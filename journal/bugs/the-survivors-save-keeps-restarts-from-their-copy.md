# The survivors' save kept restarts from their copy

**Fixed.**

**Found by.** A black-box check of saves at 02a09384.

**How it showed.** With a bucket that took 100 s, the ring stepped 95 s after its lost workers were back.

**Cause.** The save held the caller's thread, and only that thread can give a copy, inside a call of the ring.

**Fix.** The upload runs in the background, and is tended each time that the ring refuses a round.

**Test.** `test_survivors_give_restarts_their_copy_while_they_save`, `test_survivors_go_back_to_their_ring_while_slow_storage_takes_their_save`.
