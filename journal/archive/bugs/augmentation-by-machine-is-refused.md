# Augmentation that depends on the machine is refused as other data

**Ended:** no item is compared any more. See [the design](../../comparing-data.md). What follows is from before that.

**Open.**

**Found by.** A reading of 0.2.0's documents and journal.

**How it showed.** Noise is drawn, with the seeded generators, from a list that each machine orders differently. The second machine is refused.

**Cause.** Its items are steadily other than the first's, as changed files would be.

**Tried.** Nothing was built. Trusting equal labels would let changed audio pass. `accept=["data.sample"]` allows it.

**Test.** `test_items_may_be_augmented_from_a_list_that_each_machine_orders_in_its_own_way` is expected to fail.
