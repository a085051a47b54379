# Two writers of one sharded model took each other's spare shards

**Fixed**. A tester of [the fence of `save_pretrained`](what-a-callback-exports-is-not-confirmed.md) found it. `save_model()` had it too.

**How it showed.** Rank 0 and the leader both write if rank 0 has missed the last step. Over an earlier sharded model, one of them raised `FileNotFoundError`, with real workers that called `save_model()`.
With renames in a chosen order, one that died left an index whose shards were gone, in a folder that the other had marked as done.

**Cause.** Each removed every spare shard, including those that the other's interim index named.

**Fix.** A spare is named by its attempt, and a writer leaves those of another attempt at the same turn.

**Test.** `test_rank_0_and_the_leader_may_write_the_same_shards_at_once`.

**Cost.** If one of the two dies, its spares stay until the next save there.

**Attacked** by reading, and by five sharded exports of one writer in one turn, which left no spare. Nothing was found.
