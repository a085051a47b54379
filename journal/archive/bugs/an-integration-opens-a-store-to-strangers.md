# An integration opens PyTorch's store to strangers

**Ended since.** [Openings now take the secret](../../openings-take-the-secret.md), rank 0's store among them. The account below is of the time before.

**Fixed** for a job with no secret, and for one whose ranks all meet on one machine's loopback. On several machines the store is as open as under DDP.

**Found by.** A check of the guards against the documents.

**How it showed.** Under a framework's integration, rank 0 opens PyTorch's store on every address, where anyone can read and write keys, the job's name among them.

**Cause.** `backend.init` uses `env://` whenever `MASTER_ADDR` is set, as it is under `ringsum run`. Nobody has tried to get from there to the sums.

**Fix.** With no secret, or a short one, all ranks are on one machine. The store is then handed a socket on loopback, and Gloo is told to use that card.
Wherever the store is, rank 0 signs the job's name, which is all that ringsum takes from it.

Two other ways were weighed. `ringsum://` opens no store, but cannot serve the Gloo and NCCL groups of replicas, and the group is made at import, before the script says that it has any.
A tunnel keyed from the secret would close the port, but not Gloo's own, nor torchrun's store, nor one that the script opens by `init_process_group`.

**Left.** With a secret and no `LOCAL_WORLD_SIZE`, a loopback `MASTER_ADDR` does not confine the store. Taking it to do so [broke jobs on two hosts](master-is-localhost-on-its-own-host.md). Nor does a loopback coordinator show that all ranks are here, since other hosts may know it by another name. `test_a_secret_does_not_open_the_store_of_a_job_that_meets_on_loopback` is expected to fail.

**Cost.** One call to the coordinator at the start. Without it, a job on several machines that had forgotten its secret would wait on loopback for half an hour.

**Test.** `test_the_integrations_process_group_listens_only_on_loopback_without_a_secret`, `test_no_rank_takes_its_jobs_name_from_a_stranger` and `test_a_group_on_several_machines_that_lacks_its_secret_is_told_so_at_once`.
