# The exchange dropped a sum of weight 0

**Found by.** A comparison of `Job`'s `.grad` with plain PyTorch's.

**How it showed.** An unlabelled batch has weight 0 and an unsupervised loss. On a worker of its own, its gradient was left out: 0.56 off.

**Cause.** Weight 0 also meant "no gradient", which holds for a mean and not for a sum.

**Fix.** A sum is handed in unless the worker abstains. A step gives zeros only if nobody handed in any gradient.

**Test.** `test_a_sum_counts_though_its_weight_is_zero`.

**Cost.** None.
