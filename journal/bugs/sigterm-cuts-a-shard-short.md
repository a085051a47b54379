# SIGTERM cut a shard short in silence

**Fixed.**

**Found by.** A model that read the code.

**How it showed.** A signal to the whole job killed a `read`'s decoder. The shard then seemed to end, and the pause's checkpoint lacked the rest of
it.

**Cause.** A signalled worker's failures were distrusted, but not its shards' ends or its scores.

**Fix.** A signalled worker reports neither.

**Cost.** It sits out a round of the pause in which one of its shards ends. With `num_workers=0`, or a decoder that sets its own action for SIGTERM, a script with its own handler is not protected, nor
is an item that a killed decoder has cut short.

**Test.** `test_a_shard_does_not_end_where_sigterm_has_killed_its_decoder`.
