# Unseeded augmentation hid a rank's part

**Ended:** the job now compares the script's `ids=`. See [the design](../../comparing-data.md). What follows is from before that.

**Fixed in part, and open.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** An epoch counted 96 of 192 items.

**Cause.** If two reads of an item differed at all, nothing was compared.

**Fix.** Items are compared part by part, in those parts that come alike in every read: labels, lengths or text. If none of those tells items apart,
each item is read five times, and workers compare the ranges of its tensors' totals. For the same data and independent reads, two ranges fail to meet once in 126 times, whatever the augmentation.
The data is refused if the chance of so many is under 1e-9.

**Tried.** Refusing all such data until the script vouched for it. That refused whole datasets with no labels, which 0.2.0's guide allowed, and was undone.

**Still open** if the noise drowns the differences between items: `test_a_ranks_part_is_known_though_unseeded_noise_drowns_it` is expected to fail.
An endless stream is not compared. If each worker draws from its own part of one, all parts are still drawn from.

**Cost.** Two more reads of each sampled item that differs from read to read.

**Test.** `test_a_ranks_part_is_known_by_what_its_unseeded_augmentation_leaves`, `test_a_ranks_part_is_known_through_unseeded_noise_in_all_of_its_parts`, `test_items_with_no_steady_part_are_trained_on_and_resumed`.
