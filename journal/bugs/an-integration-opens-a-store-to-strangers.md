# An integration opens PyTorch's store to strangers

**Open.**

**Found by.** A check of the guards against the documents.

**How it showed.** Under a framework's integration, rank 0 opens PyTorch's store on every address, where anyone can read and write keys, the job's name among them.

**Cause.** `backend.init` uses `env://` whenever `MASTER_ADDR` is set, as it is under `ringsum run`. Nobody has tried to get from there to the sums.

**Fix.** None has been tried. A job that has a name could use `ringsum://`.

**Test.** `test_the_integrations_process_group_listens_only_on_loopback_without_a_secret` is expected to fail.
