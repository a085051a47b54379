# A save confirmed one process's shard

**Found by.** A review of the storage code, with a script on real jobs.

**How it showed.** Under `fully_shard`, `model.save` of a dataclass held 4 rows of 8. So did a function in which every process called `torch.save` on one file, or one alone called `pickle.dump`.

**Cause.** Tensors were found by pytree, which enters fewer objects than pickle does. Nothing looked at a function's files.

**Fix.** Tensors are found by pickle's own protocol, and the pickler refuses any shard that it still meets.
A function's save under `fully_shard` [needs `check=`](../confirming-a-save.md#shards), unless `torch.distributed.checkpoint` wrote it. An earlier fix searched the files for shards, and missed those that were converted or compressed.

**Test.** `sharded_tensors_are_saved_whole_whatever_holds_them`, `a_save_that_would_lack_a_shard_fails`, `one_processs_shards_are_refused_in_archives_and_plain_pickles`, `a_function_that_saves_one_processs_local_tensors_fails`, `plain_tensors_that_lack_no_shard_are_saved` and `a_function_that_converts_one_processs_local_tensors_fails`.
