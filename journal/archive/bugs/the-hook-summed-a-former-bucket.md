# The hook summed a bucket that DDP had replaced

**Found by.** An independent attempt to break the latest fixes, which ran 48 layouts of buckets beside stock DDP.

**How it showed.** With a sparse embedding and two types of parameter, a refused step left some gradients unsummed, and a step of two summed passes lacked its first.

**Cause.** When DDP rebuilt its buckets, a sparse one could take a dense one's number, whose views were kept. [Summing by parameter](a-refused-step-was-summed-by-buckets.md) then took those in place of the new ones.

**Fix.** A sparse bucket drops the views of its number.

**Test.** `a_sparse_bucket_may_take_the_number_of_a_dense_one`.
