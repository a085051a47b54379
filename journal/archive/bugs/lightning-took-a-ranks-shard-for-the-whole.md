# Lightning took each rank's own validation shard for the whole set

**Fixed.** A tester of the clients found it.

**How it showed.** With `use_distributed_sampler=False` and `DataLoader(held_out[rank::3])`, one rank was killed. The score without its samples
won, the true best checkpoint was deleted, and `test()` returned a wrong score.

**Cause.** Any loader with a `SequentialSampler` or `RandomSampler` was taken to hold the whole set.

**Fix.** It does only if the workers' datasets have the same digest (`shares.whole_ones`). They compare those as training starts and at each evaluation,
and remember the outcome for when fewer are left. Otherwise the validation is partial, and `test()` raises `WorkerMissing`.

**Test.** `lightning_tells_shards_from_copies`, in `tests/pytorch/test_own_loaders.py`.

**Cost.** One more small gather for each evaluation. While a rank is gone, copies under other paths count as shards, as does a set that
a lone worker reads for the first time. The digest sees what a `Loader`'s does, and so not a shard that is chosen by a global variable.

**Attacked.** By reading, and by running its test again on busy cores. Nothing was found.
