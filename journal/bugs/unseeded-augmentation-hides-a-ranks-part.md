# Unseeded augmentation hid a rank's part

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** An epoch counted 96 of 192 items.

**Cause.** If two reads of an item differed at all, nothing was compared.

**Fix.** Items are compared part by part, in those parts that come alike in every read: labels, lengths or text. If none of those tells items apart, a
new job on several workers is refused until the script says that its data is whole. A resume is never asked. An endless stream is still not compared.

**Cost.** Such a script needs `accept=["data.sample"]` for a new folder. That includes whole data with no labels, or with rare ones.

**Test.** `test_a_ranks_part_is_known_by_what_its_unseeded_augmentation_leaves`.
