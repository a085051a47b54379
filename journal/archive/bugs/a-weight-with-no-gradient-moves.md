# A weight whose gradient is zero on every worker moves

**Fixed** for `padding_idx` rows, and **given up** for masks. A tester saw it once. `docs/accuracy.md` admitted it for embedding rows that nobody touches, but not for these.

**How it showed.** Two workers, at the defaults, with Adam at 0.001 for 30 steps. A `padding_idx` row moved by up to 0.004, and weights that a hook had masked by 0.007, while the rest moved by up to 0.03.
Under DDP they stay.

**Cause.** A zero that shares a block with other values gets some of their noise, and Adam magnifies that. Feedback takes the noise back in the gradients, but not exactly in the weights.

**Fix.** For each dense table with a `padding_idx`, `(used)` also counts the members that have a value in that row. If none has, all set its average to zero. That guesses nothing about a table that is tied to an output layer.

**Test.** The case `padding` of `test_a_weight_whose_gradient_is_zero_on_all_stays`, and `test_a_padding_row_keeps_a_gradient_that_one_worker_has_for_it`. By hand, the row stayed through a restart in whole and sharded replicas, and
a checkpoint from before the fix loaded. It was not run on a GPU.

**Cost.** One float in each step for such a table, which is read from the device at the end of `backward()`. A row that has a gradient only in some steps loses what compression had put off until the others.

**Given up** for masks, whose case `mask` is expected to fail at the defaults, and passes at `bits=32`. Nothing says which weights a hook masks, so the attempt had each worker zero the average wherever its own gradient was zero.
But a zero of one worker's need not be another's, as in an embedding's untouched rows. The workers' weights parted, and that very test raised `Diverged`. To count the members for each value, as for the padding row, would take an exact sum
of the tensor's size. That is what `tensor_bits=32` costs, and for every tensor it would be the end of compression.

**Attacked** by another, with real processes, and nothing was found. Rows at 0 and at negative places stayed, also in an `EmbeddingBag`, under FSDP, ZeRO, `torch.compile`, `ddp_hook` and the simulated device, and through a restart and a pause.
A tied table's row still trained, frozen and sparse tables did no harm, and a run resumed from the older code's checkpoint with its residual files lying there.
