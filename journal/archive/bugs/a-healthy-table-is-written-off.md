# A healthy job writes off a table's residual

**Fixed.** It was seen in a language model at a7a2fd91, and then repeated.

**How it showed.** With no fault and no spike, a table of 4,096 words had its residual written off in step 40.

**Cause.** A sparse tensor's residual was stale at the size of one sum. Its first steps at 2 bits leave that much, once the gradient has fallen a few times.

**Fix.** It is stale at 16 times the sum's norm, as any other is. A true fall of that size is still written off under PyTorch.

**Cost.** Smaller leftovers wait in their rows for a larger gradient, or a flush on request.

**Test.** `a_sparse_table_whose_gradient_falls_a_few_times_loses_no_residual`.
