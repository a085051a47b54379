# Silent errors above the core

Each of these was in the README's list of wrong results, or was a limit of a guide. The judgements are model-labelled. "As under DDP" means that
`tests/differential/test_careless_scripts.py` runs the script under torchrun on both, with the same outcome.

## Spare batches in a script's own sums (W29)

A worker that has run out must still run its loop, for the optimizer's and the scheduler's steps. Nothing shows what else the loop does with its batch.

| option | verdict |
|---|---|
| Make the step inside the loader, as DDP's `join()` does. | The worker would lack the script's own updates, and its collectives. |
| End the epoch when the first worker runs out. | It loses samples. |
| Take a read of `loader.samples` for knowledge of spare batches. | A guess, and it refuses exactly the scripts that have no sums. |
| Refuse at the first spare batch. | That is at an epoch's end, days later. It is kept only for a `len()` that was wrong. |
| Demand a word of every sampler of the script's own. | It stops scripts whose lengths prove that they need none. |
| **Demand `spare_batches=True` when the loader is made, unless the lengths fill every step.** | Chosen. |

An indexed dataset without accumulation needs no word. It has a spare batch only where `DistributedSampler` pads, and DDP's sums have that padding too. Nor does the
epoch of a resume on other workers, in which DDP repeats samples as well. The cost is that lengths which were even on 8 workers may be refused at a launch on 7.

The guard itself had a hole. A share of fewer samples than micro-batches was filled with copies whose `loader.samples` was not empty, and with batches of one, some samples then
weighed double. Such a share is now a short step like any other.

## A warm start from an optimizer (W30)

A resume and a warm start make the same calls on the same file: load the optimizer, and call `model.steps(n)`. The released guide promises the first, and tells the second to write
`model.steps(0, n)`. **No rule can keep that promise and refuse the second.** Nor can a script be stopped at its first launch, which loads nothing.

| option | verdict |
|---|---|
| **Refuse `model.steps(n)` after every such load.** | Chosen in the end. It stops the promised resume at once, with its upgrade step, and loses nothing. |
| Refuse unless the launcher says that this is a restart. | It stops a resume by hand, and torchrun's restart of the refused warm start would pass. |
| Save the job's name, or the command line. | nanoGPT resumes with another command line, and a resubmitted job has another name. |
| Keep the one meaning, `range(model.step, n)`, say so in the log, and refuse what no resume can be. | Chosen at first. A warm start then made too few steps and exited 0, with only a warning. |

The stops that were saved beside the step are gone, and so is the exception for a launcher's restart. The refusal also outlasts an update before the loop, such as a warm-up, which used to end the doubt in silence.
A script that loads `ringsum_state`, or sets `model.step`, has said that it resumes, and is not asked again.

## A step that is repeated after Ctrl-C (P72)

An interrupt at the very end of `backward()` finds the step delivered. A script that clears `.grad` and repeats it looks like one that skips a spike, or like SAM's second pass, so delivering the step again would be a guess.

- If every worker repeats it, the update is made once, as under DDP.
- If one does, all raise `Diverged` in that step. The weights' fingerprint saw this already. With `check_replicas=False` nothing did, so the part that is always compared now counts the last step's updates.
- With a `Loader`, the repeat raises before it is summed. It used to raise at the next batch, after its update, and after the last batch not at all.

## Other data of the same length

DDP does not notice that a script resumes on other data. But it is right with a dataset that keeps its rank's part, where a `Job` trained on a fraction of the data.

| option | verdict |
|---|---|
| Demand a version of each dataset. | It stops every script, and a rank's part has the same version. |
| Hash the dataset's attributes. | The first design did. Paths differ between machines. |
| Put a few items in the job's identity. | That is compared exactly, so an outage or an unseeded augmentation would refuse a restart. |
| Always read them in a child. | A child that seeks in an open file moves its parent's place. |
| **Read six items three times each, as the job reads them. Compare only if all came alike, and refuse if most differ.** | Chosen. |

A coin that flips each item gives all six alike once in 4,096 launches, and both sides must be so unlucky. A dataset with such augmentation is not checked, and nor is a change to a small part of the data.
Tensors are found as `pickle` meets them, since speech batches are mostly objects such as `BatchFeature`. The `Loader`'s like check had passed over those, and now looks inside too.

A stream's `read` may keep a rank's part too, and its keys showed that only at a takeover. Those of one shard's first batch are now compared in the same way.
A restart by `ringsum run` leaves that out, since the batch may take many seconds.

An evaluation's data was not compared at all. Its length and a container's values now are, between the workers of one run. A dataset of the script's own class is still known there only by its length.

A search for more of this kind found one. A job hid its rank from lhotse and WebDataset only if `RANK` was set. After `mp.spawn` and `init_process_group(rank=...)`, as in icefall, they
ask the process group instead, and so each shard's reader kept only its part, with exit code 0: 96 of 192 items counted on two workers. The variables are now always set while data is read.

### A small change

Eight items missed one corrected label. All that lies in memory is now compared: every value, every batch of a listed epoch, every shard's entry, and the buckets of `by_duration`.

| option | verdict |
|---|---|
| Hash every bit, in the job's identity. | Right for all but floats. `ringsum run` sets `OMP_NUM_THREADS` by the number of workers, and `x - x.mean()` may then have other last bits, so a good resume would be refused. |
| Round the floats, and hash those. | Of a million values, some always lie at a boundary. |
| **Hash the floats' bits apart. If they differ, 1,024 weighted sums say by how much: beyond 1e-5 of their norms it is refused, and otherwise it warns.** | Chosen. No change is silent. At first a column of timestamps made every other change look like rounding, so values above 4 now count by their logarithm. |
| Read all of a dataset of the script's own class, or hash its attributes. | The first may take days. The second guesses which attributes are data, and which are caches or paths. |
| Compare the shards' sizes or dates. | A copy changes the dates, and a corrected label keeps the size. |
| **Take `version=`, and warn at each resume that has none.** | Chosen for files. Demanding it would stop the restarts of every script that lacks it. |

It is paid once in a launch, on one core: 1.3 s for 1 GB of floats, 0.04 s for 30e6 indices in an array, 0.4 s for 3e6 paths, and 30 microseconds for each small tensor of a list.
An epoch that the script lists as Python lists costs 0.1 s for each million indices. `Batches(range(30_000_000), 16)` costs nothing.
A list of paths is compared as text, and `collate` may read what it likes, so those need `version=` too, and get no warning.

## The log when every worker is replaced

Two workers were killed in turn, and nobody was left with two steps' records. Choosing the worker with the oldest gap as the scribe would have saved only one of them.
A copy of the state now brings the records that are owed. Its header must be the same on all members, so it leaves out timings, which become NaN, and `job.log`'s values, which may come from a clock.
For those, the worker with the oldest gap writes. Checkpoints hold no records, or each resume would repeat its last step's. So a job whose workers are all killed at once loses what its writer had queued, as any log does.

## A task that changes the dataset

Loader processes were forked once, before the checkpoint was loaded. So they saw no task's change, and after a resume not even the declared state.
Forking after every task would make a task of each step cost a fork, and noticing a change is a guess. They are now forked for each epoch and evaluation, and after each load, as a `DataLoader`'s are.
A change inside an epoch is seen from the next, as under DDP. A shard that has begun keeps its process, since another would have to read it again.

With four processes, on three cores of a busy machine, an epoch's first step took 74 ms in place of 7 for a tiny model. With 36e6 parameters on the CPU, its first three steps took 1.5 s more in all, at 0.46 s a step.

## A name for a list in the state

A load gave a declared dict new lists, so `history` in `state={"log": {"history": history}}` went stale. Filling whatever lies at a key would overwrite a constant,
as in `{"stage": STAGES[0]}` after a task has moved on, and tensors did have that fault. So the state lists which of its parts are still the objects that were declared, and where those were.
A load fills exactly these. The job keeps them alive, which costs their memory once if a task replaces them. `start_from=` has no such list, and fills all.

## `own_ranks=True`

The script has asked for a default group on each server. A sum over it covers that server alone, as under DDP with the same launch.

## The expected failures

Those of W30 and W45 asked for what the guides do not promise, and are now tests of what they do. One of F22 remains, where DDP does the same. The rest are of the core, or cost only time.
