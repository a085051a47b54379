# The lease would throttle a versioned bucket

**Fixed.**

**Found by.** Reading the storage code against a job of several weeks. It was never seen on a real bucket.

**Cause.** The lease rewrote one key every second. S3 documents that it throttles a bucket with a key that has millions of versions.

**Fix.** After 3,600 renewals the lease moves to a new key, which the run's first key names. The count is in the lease, so it outlives the workers that renew it.

**Cost.** After the first hour, a look at the lease takes two reads. An earlier release takes such a run for dead, and the log then fences one of the two. The versions still take room, until a rule expires them.

**Test.** `test_no_key_gets_more_than_an_hours_renewals`, `test_a_lease_lives_and_lapses_alike_while_it_moves_from_key_to_key`.
