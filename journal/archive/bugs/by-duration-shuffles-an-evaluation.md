# `by_duration` shuffled an evaluation

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** Its joined transcripts did not line up with the dataset.

**Cause.** Buckets were shuffled for any use.

**Fix.** An evaluation packs the items in their order.

**Cost.** Its batches have more padding, unless the dataset is sorted.

**Test.** `test_an_evaluation_by_duration_keeps_the_datasets_order_and_the_limit`.
