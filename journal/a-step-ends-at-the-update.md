# A step ends at the update

The wrapper took each summed backward pass for a step. A script that accumulates without `no_sync()` makes several for one update, and three things went wrong:
[earlier passes were compressed again](archive/bugs/summed-passes-were-compressed-again.md), [a weight held for one pass](archive/bugs/a-weight-held-for-one-pass.md),
and [flushes were guessed](archive/bugs/flushes-were-guessed-from-the-last-turn.md). Only the chosen options were built.

## Sending only what a pass adds

| option | verdict |
|---|---|
| Refuse such loops | The guide allows them, and GANs need them. |
| Copy every step's averages | Each ordinary step would pay for a copy. |
| Copy them in the wrapper's `forward` | A script may call the model's parts, or clear `.grad` after its forward pass. |
| Take `.grad` away for the pass | The script's hooks and views would see it, and a pass that raises would lose it. |
| Watch only the parameter that came first last time | Workers with unlike graphs would subtract unlike things. |
| **Copy them in a hook before the pass's first accumulation** | Chosen. Nothing is copied once every optimizer has stepped. |

The result is the copy plus the average of the differences, which is right only if all have the same copy. The wrapper has it in its fingerprint, and averages the copies if they differ.
The hook has it in its note, and averages the copies over DDP's group if they differ, as under `join()`.

The hooks cost about 4 microseconds a parameter. On one worker with 1,000 tiny parameters, the median CPU time of `backward()` went from 45.1 to 49.4 ms, and in a second pair from 39.5 to 44.1, on a busy machine.

Two first tests could not tell the old code from the new. A large value in `.grad` came through the old code unharmed too. With independent passes, the first one's share was within a tenth of 1 in both.
Sixteen passes over one batch do tell: in replicas the old error is 0.52 of the gradient, and the new one under 0.19.

## Flushing a turn

Nobody knows which pass is a turn's last until the turn is over, and the ring agrees on a flush a step ahead.

| option | verdict |
|---|---|
| Save the last turn's count of passes | Still a guess, and wrong for a generator that trains in every fifth turn. |
| Flush inside `optimizer.step()` | The residuals would come after clipping and unscaling. |
| Flush only the last pass | It would write off the residuals of a critic that this pass does not use. |
| **Flush every pass of the turn** | Chosen. The first pass of the turn before asks, which suffices for one pass a turn. Otherwise an empty step of the ring asks. |

## What an attempt to break it found

- Under `fully_shard`, an output that is a dataclass was not hooked, and a shard of zeros passed for a cleared `.grad`. The processes now decide that together.
- After a refusal, the hook gave sparse buckets to a backend that cannot sum them. They now travel dense.
- The wrapper refused a worker's own addition to `.grad` between two summed passes, which DDP averages. That was [mended later](bugs/an-addition-between-passes-was-not-averaged.md).

## Result

A small language model on four workers, with eight micro-batches and one seed, ends at a loss of 3.364 in float32, 3.386 with `no_sync()`, and 3.377 without.
Each micro-batch then has a share of 0.84 to 0.88 in `.grad`.
