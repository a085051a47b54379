# Spikes and random pruning cost bytes

**Fixed by [two accounts](../../two-accounts.md): a spike costs no bytes, and pruning little more than its mask.** A reading of 0.2.0's documents found it.

**How it shows.** A step of a large spike sends 18 times the usual bytes. With 30% of the values pruned at random, every step sends 1.6 times.

**Cause.** A spike [must have many bits](../../bugs/a-spikes-error-returns-under-join.md#why-some-length-must-stay-open), or its error spoils a later step. Zeros must stay zero, so every message says where they are.

**To try.** Such a mask has 0.88 bits a value, so a perfect code would still send about 1.15 times. Most of the excess is not the mask's: a rotation's length is a power of two, so a block's 180 live values travel as 256. A perfect code for the mask alone would save 0.12 of 3.1 bits.
Rotations of 128 and 64 values would save 0.5, but need new kernels for the CPU and the GPU. Members could remember a mask that does not change, at a bit a value in the shared state. Neither was built.

**Test.** `test_random_pruning_costs_little_more_than_the_entropy_of_its_mask` is expected to fail.
