# A job's own writes fill etcd

**Open.**

**Found by.** A trial with a quota of 256 KiB, which about 150 runs of three workers filled.

**How it showed.** On an etcd that nothing compacts, ringsum's own writes fill it in the end, and then no ring can form or change.

**Cause.** etcd keeps every old value, and ringsum only warns.

**Fix.** None has been tried. ringsum could compact a store that is nearly full, but that drops other users' history too.

**Test.** `test_a_key_that_is_written_again_and_again_does_not_fill_etcd` is expected to fail. It writes through the store's client, with no ring.
