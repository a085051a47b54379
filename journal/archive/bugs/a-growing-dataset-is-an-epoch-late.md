# A dataset that a task grew was an epoch late

**Ended:** a listed stream's next epoch now waits for the tasks. See [the design](../../comparing-data.md). What follows is from before that.

**Fixed in part, and open.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** Epochs of 40, 80, 120 and 160 items trained on 40, 40, 80 and 120, and their checkpoints did not resume. An evaluation kept its
first length for ever.

**Cause.** The ledger listed the next epoch before this one's tasks had run, and each list was kept.

**Fix.** `Batches` lists an epoch once the tasks have run, and the ledger saves the length that it had then. An evaluation lists its data each time.
A stream's next epoch has begun by then, so the shards that an epoch's task adds are appended to it. The ledger saves where the old ones lie in the new list.
An attempt to break that found two bugs in it. Shards of a script's own class all had one digest, so some counted twice. And a task that stopped the job could leave nothing to list. Both now keep the old list.
**Still open** for such shards, and for those that a task removes, which may have been read already. They only warn. A refusal was tried, and ended jobs in mid-run when a shard
merely arrived in their folder. `test_a_streams_epoch_lacks_the_shards_that_the_last_ones_tasks_removed` is its expected failure.

**Cost.** The first epoch is listed twice in a launch. The ledger has new keys, `items` and `places`. After the first epoch a step has the same batches as before,
on other workers.

**Test.** `test_an_epoch_has_the_items_that_the_last_ones_tasks_left_and_resumes`, `test_a_streams_epoch_has_the_shards_that_the_last_ones_tasks_left`.
