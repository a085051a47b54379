# A new user's trials of `Job` and its commands

A tester that wrote none of the code used it from the documents, with its own scripts and uneven data, on three shared cores. The builds were from bab0b91e to e1bbbaee.
The judgements are model-labelled.

**It found no wrong gradient, weight or score, and lost no checkpoint. It found ten smaller bugs, of which nine are fixed.**

## The bugs

| bug | now |
|---|---|
| `ringsum compare` could not serve a `Job`. The second run of a pair resumed the first's finished folder, trained nothing, and gave a false gap. | `{run}` in the command becomes a new name for each run. Without it, the same still happens. |
| `quorum_timeout=None`, `"10m"` or a `timedelta` was accepted. By reading, it would raise `TypeError` on the survivors of the first outage. | `Job` refuses it at once. |
| `loss_scale="65536"` raised a `TypeError` that named no argument. | It works. |
| So did a `timedelta` as one of `join`'s timeouts. | It is named. |
| `version=` refused a NumPy integer as "not a number". | It works. |
| `ringsum export exp '~/model.pt'` made a folder named `~`. | It works. |
| `ringsum export exp out/` wrote a file named `out`. | It asks for a file's name. |
| `doctor` judged another folder than the worker's, if `RINGSUM_STATE_DIR` began with `~`. | It works. |
| `doctor --rehearse` crashed on an empty `RINGSUM_JOIN_TIMEOUT`. | It works. |
| `ringsum status` gave a tiny `Job` a compression of 477x, since the unused room for `job.add` counts as values. | **Open.** The guide says so. The status does not know which tensors were absent. |

`accept=None`, `exact=None` and `max_duration="200"` still fail at once with an error of Python's or NumPy's, where only the traceback shows the argument.

## What was tried

| what | how it was checked | runs | new bugs |
|---|---|--:|--:|
| Duration buckets, shards, loader processes, a GAN, two schedulers, an average, unfreezing, early stopping and a best checkpoint. Kills in steps and evaluations, a kill of all, SIGTERM, a bad batch, a rollback, resumes at another size, and S3. | A whole replay in plain PyTorch: weights, optimizer, scores and the best checkpoint. Each item once an epoch, and every step in TensorBoard. | 10 | 0 |
| WebDataset's shards through loader processes and a kill | `job.add` counted each item twice in two epochs. | 1 | 0 |
| Settings as people type them | The job ends and its checkpoint loads, or the error is read. | 66 | 4 |
| `checkpoints`, `export`, `rollback`, `report`, `status`, `save`, `pause`, `doctor`, `drill`, `compare` | Exports against the replay. The drill passed a sound script, and caught a forgotten scheduler. | about 45 | 6 |
| The last lines of `make speech`, `make recipe` and `make whisper` | They ended well on three workers: 150 batches, two epochs of an eighth of the data, and one epoch of a tenth through a kill. | 3 | 0 |
| Saves that reuse memory and write past the cache: 150 MB, forked loaders and a kill, on a disk, tmpfs and S3 | The state is a function of the step, and all 28 checkpoints were read back. | 4 | 0 |
| The native ledger against the one in NumPy, with mixes, turns, skips, replicas and resumes | The same state after each of 7,410 random rounds. | 107 | 0 |

With 30e6 utterances, `Batches.by_duration` took 3.0 s of CPU, once, and `job.run` 0.14 s more until its first batch. CUDA and the progress bar on a terminal were not tried.

## Carry

A third replay was written from the guide's rule. It holds each step's `.grad` against plain PyTorch, at the job's own weights, and takes `job.is_spike` on trust.
Its model has experts that 3% to 90% of batches use, a table, and parameters that are frozen, unused, or thawed and frozen by turns.

Seventeen variants at 32 bits agreed: to 3e-7 in float32, 5e-4 in float16 and 7e-3 in bfloat16. They had sparse tables, autocast, overflows, activation checkpointing, `torch.compile`, very uneven weights,
spikes, discards, a bad batch, kills, a pause, resumes, and whole and sharded replicas. At 16x only agreement and the batches were checked.

## The old reproducers

Of 176 scripts that each once showed a bug, 170 ran. The rest need many cores or other versions of the frameworks. Those on scripts' own loops got a launcher that restarts all workers, and most got the changelog's upgrade steps.
Seven passed their time limits under load. They said OK when run again: four with longer limits, two with less work, and one as it was.

In the end 133 say OK, though some of those only reach a refusal, a wait or the loss of a worker. The other 37 have [the causes that they had before](reviews/attacks-on-lockstep.md#the-reproducers), and none shows that an old bug is back.

| scripts | why |
|--:|---|
| 14 | They ask that a script's own loop outlive a worker, which lockstep does not. |
| 8 | The restarted job succeeds. They object to the first run's errors, to a file that it left, or to steps that were made again. |
| 5 | They freeze a worker, and lockstep waits for it for longer than they allow. |
| 4 | The script gets what it asks for, as when it loads its own torn save. |
| 3 | With `own_ranks=True`, nothing refuses a sum over one replica, replicas with the same data, or a `torch.save` of one shard. |
| 3 | They are for the old drill, or stop at a refusal that gives the upgrade step. |

Forked workers that had imported PyTorch took longer to exit than to train. Running their exit handlers and then `os._exit` made the scripts several times as fast.
