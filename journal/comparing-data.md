# Comparing a job's data

**The problem.** A job deals out the data itself. A script that keeps only its rank's part, as it had to under DDP, then trains on a fraction in silence. So does a resume on other items in the same places.

| design | what went wrong |
|---|---|
| Compare lengths, and the values that lie in memory. | Kept, but a dataset of the script's own class shows only its length. |
| Read up to 32 items three times at each launch, and compare what comes alike. Compare ranges over five reads if nothing does. | Released, and removed. It missed any file outside the sample, and a rank's part under strong noise. It refused data whose augmentation depends on the machine. Its reads cut short a cache that a stream filled, and opened files that forks then shared, so some evaluations could not be sampled at all. |
| Keep only the comparison of a stream's first batch. | Not built. That read is the one that cuts the cache. |
| Ask for each shard's exact count. | Not built. A recipe that filters by duration cannot give it, and would turn the check off. |
| **Ask for `ids=`, or for a stream's `min_items=`.** | Kept. A rank's part has at most half of a shard, so a lower bound shows it, and a shard that is cut short too. |
| Refuse numbers behind a `collate` with no `ids=`, and `min_items=0`. | Not built. The last release's own examples would have needed edits. |
| Have a second worker take over the first shard after one step, and check its keys. | Not built. It too leaves a generator unfinished, and makes a healthy job's first steps depend on timing. |
| **Where neither is given, compare one batch between the workers of a run.** | Kept. The declarations alone had left a silent hole that the sample did not have. Two ranks' parts share no item, so one batch is proof, and it is compared exactly: a batch that differs or cannot be compared is refused, with `ids=` as the edit. An evaluation's stream must give `min_items=`, since 366eaa30 never cut one short. |

The ids' digest is in the state, and not in the folder's record. In the record it would have been a change for every older checkpoint, and accepting it would have started the epoch again.

**Cost.** One new argument for a dataset of the script's own class, or an evaluation's stream. With `min_items=`, a stream's split by rank shows at the first shard's end, and no longer at the launch.
A changed `collate`, or a wrong folder with the same names, is no longer noticed, as it is not under DDP.

## Signals

A scheduler's SIGTERM also kills decoders, whose items may then be cut short with no error. Loader processes used to ignore it, since a pause needed more batches for its flush.
Their children inherited that, so `terminate()` hung, and `os.kill` was replaced to mend that. A pause now needs no batch. So a loader process dies with its decoders, and a signalled worker uses nothing that it has read.
A signal that reaches only the decoder leaves no trace in the worker: the script's code has reaped the child and ignored its exit code. A stock `DataLoader` yields the same short item, which a test shows.

## A stream's epochs

A stream's next epoch begins while the last ends, so a task could not change its list. Added shards used to be matched up with the old list, and removed ones stayed.
The next epoch now waits for the tasks, but only if a function lists the shards. A fixed list cannot change, and the wait would idle most workers at each epoch's end.
A checkpoint of an earlier release may have begun the next epoch. It keeps its place there. If the tasks then change the list, the shards that stay keep their numbers and cards, since a shard's number seeds its order. Added ones follow, and removed ones are read no further. Starting that epoch again was simpler, but repeated the batches that had counted.
