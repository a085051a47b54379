# A packed shard got other rows' gradients

**Fixed.**

**Found by.** A black-box check of saves and loads at 02a09384.

**How it showed.** Under `Job(replica=mesh)`, a weight cut as by Transformers' `packed_colwise` got other rows' gradients, and its export held uninitialized memory.

**Cause.** PyTorch reports one block for such a shard, which is really several runs of rows. Only sizes were compared.

**Fix.** `block_of` works the block out from the placements. A shard that is not one block is refused at the start, by its name.

**Cost.** Such a layout is refused, and not supported: every user of blocks, and the format, has one block for each process.

**Test.** `test_a_packed_shard_is_refused_before_any_update`
