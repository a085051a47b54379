# Common vocabularies were refused under both kinds of sharding

**Fixed.**

**Found by.** A reading of PyTorch's source against 02a09384.

**How it showed.** On a mesh of 4 by 2, a tensor of 25 or 51,865 rows was refused as not one block.

**Cause.** `fully_shard` cuts what tensor parallelism has left. PyTorch's report of the blocks cuts in another way.

**Fix.** `block_of` makes the cuts in their real order.

**Cost.** None.

**Test.** `test_an_uneven_shard_under_both_kinds_of_sharding_has_its_own_rows`, which compares each rank's block with the rows that `fully_shard` gave it.
