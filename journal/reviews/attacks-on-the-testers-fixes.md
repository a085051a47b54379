# Attacks on the testers' own fixes

Testers had [broken the first fixes](attacks-on-the-cores-fixes.md), and made fixes of their own. A model that wrote none of those tried to break them, and looked
for ordinary programs that they now stop. Its verdicts are model-labelled. It had a few minutes on four cores of a busy machine, and injected no fault.
Nobody else has attacked its own four changes.

## What was run

| fix | inputs | outcome |
|---|---|---|
| a `Job` under plain python | `RINGSUM_NAME` and `RINGSUM_JOB` with no coordinator or size | **Broken, and fixed.** It trained alone, with one warning. Any of those two or `RINGSUM_RANK` now stops it. |
| | `coordinator=None`, as from `argparse` | **Wrongly stopped, and fixed.** |
| | two at once on one folder | Held. One trained, and both ended with its weights. |
| default names | two workers with plain `RANK`, whose `MASTER_ADDR` are `localhost` and `head` | **Open.** See below. The error now says that the spelling counts. |
| | the variables of a worker added later, and of a torchrun that a second `srun` replaces | The first has the job's name. The second is open. |
| URLs | 11 paths, given to `is_url` | **Broken, and fixed** for more schemes. A resolved `Path("oss://...")`, `r2` or `hf` passed for a folder. Names with a time or `lr:0.1` are folders. |
| one batch is compared | global generators, lhotse's `SpecAugment`, 12 odd values, a batch of `None`; the check was called by itself | Held. |
| | a generator of the dataset's own; an unreadable file | The first is refused, as the changelog says. The second raises its own `OSError`. |
| short steps | 36 epochs on three workers, dealt or in shards, with a pass for each batch, with batches taken ahead, and with one pass | Each sample counted in exactly one step, but in two epochs, which were refused as documented. With one pass, running statistics still see repeats. The manual now says what that takes. |
| an accepted schedule | seven schedulers made longer, against a new run of that length | Six gave the same rates. `CosineAnnealingWarmRestarts` is open. |
| the coordinator's seal | `RINGSUM_SEAL_DIR` empty or missing | Open. |

## What was only read

These are the seals of a disk that was away, the damaged table, port 0, NFS's renames, the requeue's fence, both fixes of addresses, swapped weights in a save,
the loss that touches gradients, and restarts in a second job. So are the names under `mp.spawn` and torchrun's restarts. No real Slurm or torchrun was run.

## What is open

- **One job's workers can get different default names.** With plain `RANK`, no process group and no `RINGSUM_JOB`, two spellings of `MASTER_ADDR` make two names.
  The last release joined them. Now both fail at the join's timeout, 300 s by default, and name the remedy. Naming by the port alone would mend that, but two
  experiments on two machines would then sum each other's gradients.
- A torchrun that a second `srun` starts in place of a lost one names its job `7.A`, where the others have `7.0.A`. It too needs `RINGSUM_JOB`.
- A `CosineAnnealingWarmRestarts` whose `T_0` is changed after a restart makes one step at the new schedule's rate, and then goes on from its saved place in the
  cycle. From 6 to 14 the rates were 0.061, 0.099 and 0.095, where a new run has 0.061, 0.050 and 0.039.
- A resolved `Path` with a scheme that is not listed is still a folder. The relative folder `exp::v1` is refused as a URL.
- An empty `RINGSUM_SEAL_DIR` puts the seal in the working folder. A missing one is blamed on `--data-dir`. The variable is the launcher's, and is in no manual.
- From the code: `ringsum run` restarts no worker that dies between a script's two jobs, since the first job's mark stays until that worker joins the second.
