# Short shards multiply a deadly batch's deaths

**Fixed.**

**Found by.** An attempt to break the fix for short shards.

**How it showed.** A deadly batch killed two workers for each shard that came before it in its step.

**Cause.** The others cannot know where a dead worker's shards ended, and blamed only the first.

**Fix.** Once hands have grown for short shards, a death is held against the first batches of all the shards in the hand. After two, that hand plays one batch a round.

**Cost.** A step of four shards or fewer may still cost two more deaths for each.

**Test.** `test_a_deadly_batch_among_short_shards_has_only_four_victims`.
