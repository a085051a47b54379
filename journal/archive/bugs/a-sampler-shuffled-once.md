# A sampler that was shuffled once, as it was made, repeated samples after a restart while `lost` was 0

**Fixed** as far as the count goes. The samples themselves are **given up**, as [a stream's are](stream-begins-again.md): the order died with its process. A tester of the clients found it.

**How it showed.** With `random.shuffle(own)` and `DataLoader(data, sampler=own)`, one kill left 51 of 600 samples untrained and 51 trained twice. Nothing was logged.

**Cause.** The sampler was tried twice in one process, and so passed for repeatable. A restart never looked at its own.

**Fix.** A restart compares its order with its first process's digest. If they differ, it warns, and `lost` counts the rest of that epoch. If other workers name the same batches, it raises
instead, since its share would overlap theirs in every epoch.

**Test.** `test_a_restart_whose_sampler_has_another_order_counts_that_or_is_refused` in `tests/pytorch/test_place_in_the_data.py`.

**Cost.** A restart lists up to 100,000 batches in a child, as the first workers do, or 4 if the sampler has no `len()`. Nobody waits for that.

**Attack.** Rank 0 of three was killed under a trimmed `DistributedSampler`, a ranked sampler with no `len()`, and one that counts its own passes. No restart was refused,
every sample counted once in each epoch, and `lost` was 0.
