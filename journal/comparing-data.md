# Comparing a job's data

**The problem.** A job deals out the data itself. A script that keeps only its rank's part, as it had to under DDP, then trains on a fraction in silence. So does a resume on other items in the same places.

| design | what went wrong |
|---|---|
| Compare lengths, and the values that lie in memory. | Kept, but a dataset of the script's own class shows only its length. |
| Read up to 32 items three times at each launch, and compare what comes alike. Compare ranges over five reads if nothing does. | Released, and removed. It missed any file outside the sample, and a rank's part under strong noise. It refused data whose augmentation depends on the machine. Its reads cut short a cache that a stream filled, and opened files that forks then shared, so some evaluations could not be sampled at all. |
| Keep only the comparison of a stream's first batch. | Not built. That read is the one that cuts the cache. |
| Ask for each shard's exact count. | Not built. A recipe that filters by duration cannot give it, and would turn the check off. |
| **Ask for `ids=`, or for a stream's `min_items=`.** | Kept. A rank's part has at most half of a shard, so a lower bound shows it, and a shard that is cut short too. |

The ids' digest is in the state, and not in the folder's record. In the record it would have been a change for every older checkpoint, and accepting it would have started the epoch again.

**Cost.** One new argument for a dataset of the script's own class, or a stream. A stream's split by rank shows at the first shard's end, and no longer at the launch.
A changed `collate`, or a wrong folder with the same names, is no longer noticed, as it is not under DDP.

## Signals

A scheduler's SIGTERM also kills decoders, whose items may then be cut short with no error. Loader processes used to ignore it, since a pause needed more batches for its flush.
Their children inherited that, so `terminate()` hung, and `os.kill` was replaced to mend that. A pause now needs no batch. So a loader process dies with its decoders, and a signalled worker uses nothing that it has read.

## A stream's epochs

A stream's next epoch begins while the last ends, so a task could not change its list. Added shards used to be matched up with the old list, and removed ones stayed.
The next epoch now waits for the tasks, but only if a function lists the shards. A fixed list cannot change, and the wait would idle most workers at each epoch's end.
A checkpoint of an earlier release may have begun the next epoch. It keeps its place there, unless the tasks then change the list. That epoch then starts again, with a warning, and repeats the few batches that had counted.
