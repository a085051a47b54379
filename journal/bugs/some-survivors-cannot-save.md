# Some survivors cannot save

**Partly fixed.**

**Found by.** Reading the limits of [the survivors' save](../the-survivors-save.md) against a real day.

**How it showed.** When over seven eighths of a job died, or most replicas of a sharded one, the rest saved nothing. The next launch did all steps since the last checkpoint again.

**Cause.** A survivor copied all its shares at once, so their number was limited to eight. Of a replica, only the first process hears that its ring has refused a round, and it lacks the others' shards.

**Fix.** A survivor copies eight shares at a time, in up to 32 turns. So two survivors can save a job of 512.

**Cost.** Each turn hashes the whole state again, and waits for the ring's next refusal. The workers of a host that is cut off from a healthy job now save for nothing, until they are back.

**Still open.**
- A lone survivor of more than eight. It is far more likely cut off than the last one left, and nobody could check its bits, which every reader would take for the newest checkpoint. In a smaller job it saves unchecked.
- Sharded replicas. This was not tried: their other processes wait inside a collective, and would have to be called out of it for each turn.

**Test.** `test_two_survivors_of_forty_save_in_turns_that_each_copy_a_few_shares`. `test_the_last_survivor_of_nine_saves` and `test_a_surviving_sharded_replica_saves` are expected to fail.
