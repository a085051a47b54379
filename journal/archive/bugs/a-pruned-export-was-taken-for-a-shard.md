# A pruned export was taken for some processes' shards

**Found by.** An independent attempt to break the latest fixes, with six kinds of export on a real replica.

**How it showed.** Under `fully_shard`, a function saved whole weights whose smallest 5% it had set to zero. The save failed, after the training.

**Cause.** [The check](a-save-keeps-one-shard.md) looks for 16 values of each process's part, and one changed value made a part count as missing.

**Fix.** A part is missing only if no 8-byte piece of those values is there.

**Cost.** A save that lacks a shard is read once more before it fails.

**Test.** `whole_weights_with_a_few_values_changed_are_saved`.
