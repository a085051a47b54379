# A job's own writes fill etcd

**Fixed.**

**Found by.** A trial with a quota of 256 KiB, which about 150 runs of three workers filled.

**How it showed.** On an etcd that nothing compacts, ringsum's own writes fill it in the end, and then no ring can form or change.

**Cause.** etcd keeps every old value, and ringsum only warns.

**Fix.** A writer that finds etcd 70% full compacts it. It learns that from the metrics which a guarded read fetches anyway, and looks for itself after each 32 KiB that it has written.

**Cost.** Other users of that etcd lose its history too, which is better than losing their writes. If their live data keeps it so full, every write of ours compacts it. A write's answer waits 250 ms at most for this. An etcd that lets only root compact is still only warned about.

**Test.** `test_a_key_that_is_written_again_and_again_does_not_fill_etcd`. It writes through the store's client, with no ring.
