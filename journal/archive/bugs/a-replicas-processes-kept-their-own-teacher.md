# A replica's processes kept their own `also=`

**Found by.** A comparison of replicas with the plain wrapper.

**How it showed.** With a seed for each rank, under ZeRO, ranks 1 and 3 trained against rank 1's teacher. The weights ended 12% off.

**Cause.** Only parameters and buffers were broadcast inside a replica. ZeRO's own rates were in no copy at all.

**Fix.** `replicas/starting.py` gives each process the first one's state, but for shards, if their checksums differ.

**Test.** `test_in_a_replica[all_processes_start_from_rank_0s_tracked_objects_and_settings zero]`, and the other layouts.

**Cost.** A checksum at the start. A plain tensor in `also=` can no longer be a process's own.
