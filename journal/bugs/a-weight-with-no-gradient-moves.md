# A weight whose gradient is zero on every worker moves

**Open.** A tester saw it once. `docs/accuracy.md` admitted it for embedding rows that nobody touches, but not for these.

**How it showed.** Two workers, at the defaults, with Adam at 0.001 for 30 steps. A `padding_idx` row moved by up to 0.004, and weights that a hook had masked by 0.007, while the rest moved by up to 0.03.
Under DDP they stay.

**Cause.** A zero that shares a block with other values gets some of their noise, and Adam magnifies that. Feedback takes the noise back in the gradients, but not exactly in the weights.

**The attempt.** `Exchange` sent each dense table's `padding_idx` row a second time, as an exact tensor, and wrote its average over the decoded row. That guesses nothing about tied tables.
The test's `padding` case then passed on a CPU, and its `mask` case still failed, since nothing says which weights a hook masks. It was not kept. It changes the step of every model with such a row,
and waits for the device inside a gradient's hook, and it was not run on a GPU, in a sharded replica, with a scaler or through a fault. It is worth finishing for padding rows.

**Why masks are harder.** No fix has been built for them. A worker cannot mask the sum by its own zeros, since another's value may not be zero, and replicas would part. The sum would have to carry a mask, up to one more
bit a value. Clearing `padding_idx` rows alone is wrong for a table that is tied to an output layer.

**Test.** `test_a_weight_whose_gradient_is_zero_on_all_stays` is expected to fail at the defaults, and passes at `bits=32`.
