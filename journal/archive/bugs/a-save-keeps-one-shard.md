# A save confirmed one process's shard

**Found by.** A review of the storage code, with a script on real jobs.

**How it showed.** Under `fully_shard`, `model.save` of a dataclass held 4 rows of 8. So did a function in which every process called `torch.save` on one file, or one alone called `pickle.dump`.

**Cause.** Tensors were found by pytree, which enters fewer objects than pickle does. Nothing looked at a function's files.

**Fix.** Tensors are found by pickle's own protocol, and the pickler refuses any shard that it still meets. A function's pickles and `torch.save` files are read, also through gzip, bzip2, xz, zip and tar. They must hold each process's shards equally often, but for those in an optimizer object or beside a distributed checkpoint. Counting those refused a complete save.

Where no pickle mentions a shard, the files are searched for 16 values of each process's part of the three largest weights. The save fails if, for each of those weights, some processes' values are there and others' are not.
That sees `to_local()` in any plain format. One weight alone proves nothing, since an export may cut a table.

**Cost.** Those files are read once more, and under `fully_shard` a compressed one takes twice its plain size in memory. The search reads as far as the largest weight, or all of a save that lacks it.

**Still open.** Plain tensors that the function converts or compresses, and those of an optimizer alone.

**Test.** `sharded_tensors_are_saved_whole_whatever_holds_them`, `a_save_that_would_lack_a_shard_fails`, `shards_are_counted_in_archives_and_plain_pickles`, `a_function_that_saves_one_processs_local_tensors_fails` and `plain_tensors_that_lack_no_shard_are_saved`. `a_function_that_converts_one_processs_local_tensors_fails` is expected to fail.
