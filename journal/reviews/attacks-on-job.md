# Ordinary scripts against `Job`

Someone who had not written `Job` read it beside its design, and ran scripts that a researcher might write. Random faults were left to the checker.

## Found and fixed

Each but the last two rows has a test in `tests/job` that was seen to fail first. Those two were seen in a script, and have tests too.

| the script | what happened | now |
|---|---|---|
| `optimizer.zero_grad()` is left in the loss, with `micro_batches=2`. | Only the last micro-batch's gradient counted. Exit 0. | A loss that changes a `.grad` is a `JobError`. |
| A finished job gets a longer schedule, which is accepted. | `CosineAnnealingLR` computes each rate from the last, which was 0. Four other schedules had wrong rates too. Exit 0. | Schedulers are stepped again from their start. |
| Every worker's loss swaps the same values into a weight, and back. | The hashes agreed, and the swapped weights were confirmed. | See below. |
| The optimizer lists its parameters in another order, as from a `set`. | Parameters of one shape got each other's moments. Exit 0. | `JobError`. |
| Every shard is empty, or every batch has weight 0. | Exit 0 at step 0. | `JobError` after the first epoch. |
| A dataset reads `job.epoch` in a loader process. | It never moved. | `JobError`. |
| Two jobs in a row, with a death in the second. | `ringsum run` took the job for over, and restarted nobody. | A join removes the worker's mark. |
| Export of a compiled model. | The keys began with `_orig_mod.`, and no plain model loaded them. | The prefix is dropped. |
| Plain `python train.py`. | It asked for a coordinator. | It trains as one worker, and says so. |
| `checkpoints=None`, or a list for `state=`. | A bare `TypeError` or `AttributeError`. | Errors that say what to give. |

## Weights that a loss swaps

A large state is read beside the next step's work. Only the last of these options was built.

| option | why not |
|---|---|
| Version counters | A write through `.data` moves none. |
| Compare a sample | It misses the swap of one row. |
| Read only while no loss runs | It loses the forward pass's overlap, and misses a swap that lasts into the backward pass. |
| Copy the held shares before work | A copy costs more than a hash. |
| Hash the held files that have parameters before work | Chosen. A copy that differs is not written, and the save is made again with no overlap. |

It costs a hash of 2/N of the parameters. These are the stalls of `make bench-checkpoints OPTIONS="--workers 2 --trained 0.05"` on four cores of a busy machine, in the order run.

| | seconds |
|---|---|
| with the hash | 0.274, 0.160, 0.230, 0.236, 0.274 |
| without | 0.021, 0.055, 0.025, 0.056, 0.087 |
| with | 0.173, 0.217, 0.194, 0.174, 0.213 |

The median of 0.22 s misses the aim of 0.2 s. This is the worst case: each of two workers holds everything, and nine tenths of the state are parameters, where AdamW's has a third.
The benchmark's default, with eight workers and all weights trained, needed more memory than we had. The hash alone, in one process with 2.4 GB of state, took:

| share of parameters | 2 writers | 8 writers |
|---|--:|--:|
| all | 0.064 s | 0.020 s |
| a third | 0.024 s | 0.009 s |

With exactly two workers, each could hash only its own share. We left that special case out.

## What held

- A resume matched plain PyTorch with `OneCycleLR`, `SequentialLR`, `ChainedScheduler`, `CyclicLR`, `SWALR`, `LambdaLR`, Adafactor, NAdam, Adagrad, weight norm, both spectral norms, and scalar and empty tensors.
- The prototype's example, with `ReduceLROnPlateau`, ran with only its import changed. Its oracle patches the prototype's private methods, and was not run.
- A tiny Whisper in bfloat16, with tied weights, trained, resumed at another size and was exported. A tiny Wav2Vec2 with layer drop and activation checkpointing passed the drill.
- One or two batches on three workers, a `~` path, torchrun with a coordinator, and a finished job run again.
- Ctrl-C under `ringsum run` saved and paused in 1.7 s.
- A read-only mount and a full tmpfs gave errors with the cause. The full one kept its checkpoints, and a rollback worked.
- Lazy layers, `Embedding(max_norm=)`, and objects in `state=` that cannot be saved are refused by name.

## Open

Three that were silent have [since been closed](../silent-errors-above-the-core.md).

- A `torch.device`, a `torch.dtype` or a pydantic model in `config=` is refused by name, though each could be compared.
- For a generator in `state=`, the error suggests a dict, which cannot hold one either.
- A resume's warning about residuals suggests `request_flush()`, which a `Job` lacks.
- From reading only: a worker that dies between two jobs, before all others have joined the second, is not restarted.
- Ctrl-C under plain `python` does not save.
