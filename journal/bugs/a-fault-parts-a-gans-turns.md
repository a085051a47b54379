# A fault parts a GAN's turns

**Open.**

**Found by.** The checks of `Job`, in four runs. Their rule and the guide were then [changed to fit](../promise-checks.md).

**How it showed.** A step's turns had different batches, or a step had only one turn. Each batch still counted once in each turn, and in order.

**Cause.** Each turn is a round. A worker that is lost between them has its batches dealt again later.

**Fix.** None was built. The ring would have to discard a second turn that lacks a worker, and have another compute more than its `micro_batches`. A hand has no room for that, and every late worker would cost a repeated turn.
A batch that fails only in its second turn has already counted in the first.

**Test.** `test_a_death_between_a_gans_turns_leaves_both_with_the_same_batches` is expected to fail.
The checks of promises excuse parted turns only from a round in which a worker came, went, was late or signalled, or failed in its work, and until the second turn has caught up. The plant `skips_a_turn` shows that the rule can fail.
