# A `SequentialSampler` over a part of the dataset was ignored

**Fixed.** Found by a tester of the clients.

**How it showed.** With `SequentialSampler(range(80))` over 100 samples, the job trained on the 20 that were held out. No fault was needed.

**Cause.** `is_plain` took any such sampler for the whole dataset in order.

**Fix.** It must have the dataset's length, as a `RandomSampler` must. Any other is read as the script's own.

**Test.** `test_a_sequential_sampler_over_a_part_leaves_the_rest_held_out`.

**Cost.** None.

**Attack.** With rank 0 of three killed and restarted, each sample of the part counted once in each epoch, and none of the rest did.
