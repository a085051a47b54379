# A sharded replica's processes were never compared

**Found by.** A script that steps its scheduler on one local rank only.

**How it showed.** With ZeRO or `fully_shard`, half of the model trained at 100 times the rate, with no warning.

**Cause.** Each process's whole fingerprint had a slot of its own, and so met only the same process of other replicas.

**Fix.** A second fingerprint, of all but the shards, is compared between all processes.

**Test.** `test_in_a_replica[the_processes_of_a_replica_are_compared zero rate]`, and three more.

**Cost.** That fingerprint, and 768 bytes in each step of such a job.
