# A save confirmed one process's shard

**Found by.** A review of the storage code, with a script on real jobs.

**How it showed.** Under `fully_shard`, `model.save` of a dataclass held 4 rows of 8. So did a function in which every process called `torch.save` on one file.

**Cause.** Tensors were found by pytree, which enters fewer objects than pickle does. Nothing looked at a function's files.

**Fix.** Tensors are found by pickle's own protocol, and the pickler refuses any shard that it still meets. A function's `torch.save` files must hold each process's shards equally often, but for those in an optimizer object or beside a distributed checkpoint. Counting those refused a complete save.

**Cost.** Those files' pickles are read once more. Plain tensors from `to_local()` are not known to be shards. **Still open:** a function that writes one process's shards by `pickle.dump`, or into an archive.

**Test.** `sharded_tensors_are_saved_whole_whatever_holds_them` and `a_save_that_would_lack_a_shard_fails` in `tests/replicas/replica_saves.py`.
