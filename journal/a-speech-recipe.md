# A speech recipe in eight lines

icefall's Zipformer needed 27 changed lines. We wrote a recipe of its shape on lhotse 2.0.1, committed its DDP form (`94e052d`), and ported that.
We knew the limit of eight when we wrote it, and it is kinder than icefall in three ways. One function does all of rank 0's saving, the counters have a dict of their own,
and the DataLoaders have their own generator, without which validating at other steps would change dropout and spoil the comparison.

## From 12 lines to 8

A line counts once if it is changed or moved. With `Loader` as it first was, the port took 12, and counters needed a class with a `state_dict`.

| in the way | options | choice |
|---|---|---|
| `isinstance(model, DDP)` | derive from DDP, whose methods would then half work; change each use | import the wrapper under that name |
| counters | `model.step` in each place; a class | `also=` takes a dict, about 20 lines |
| the sampler's state, saved twice and loaded once | `loader.state_dict()`; a proxy as `loader.sampler` | point the sampler's own two methods at the loader. A proxy would miss a script that keeps the sampler in a variable, which would silently save one rank's place. |
| the loop over epochs | `loader.epochs()` | keep `range`. A state from an epoch's end gives one empty loop, as lhotse's does. Without that the test trains an epoch twice. |

Line 6 wraps both loaders. Written as two statements, the port has nine.

## What failed

- **The drill reported four false problems.** It took the memory scan for the job's first steps, so it read the scan's variables and misplaced the resume by six steps. It now drops a dry run.
- **Then it found a true one.** With one worker of three away, validation gave 3.535 on two shares, which no later epoch beat, so `best-valid-loss.pt` was the wrong epoch. Skipping such validations would skip
  all of them once a worker is lost for good, and reading the whole set everywhere costs `workers` times as much. `EvalLoader` has the others read the missing shares.
  At first only the last step's members did, which left the work to one of three at an epoch's end, and it trusted any sampler with a `rank`.
- **The fault test crashed every worker once.** The epoch's last batch was a frozen worker's, so a step had no gradient, and every `.grad` was None. Our optimizer stacked no norms. It now takes zeros, as icefall's does. DDP never gives a script that step.
- **A bias of attention's keys differs from DDP's by 0.013** after two short epochs at 32 bits. Its true gradient is zero, and Adam magnifies the rounding. The test leaves the three `query_key_value` biases out, and holds the rest to 0.001.

The drill took 1 min 46 s on two epochs with a load of 31 on 32 cores, and 5 min 7 s on three with a load of 73. At a load of 10 it took 4 min 12 s, [which misses the aim of three](drill.md#how-long-it-takes).

## Accuracy

On seed 0, DDP's averaged model had a loss of 1.548, 1.310 and 1.162 at rates of 0.02, 0.04 and 0.08, and NaN at 0.16 and 0.32. The warm-up was not tuned.
The gate ran on the library of `f33aa23`, with 8 workers, and every run is in [recipe.jsonl](../benchmarks/recipe.jsonl). Gaps of the averaged model, relative:

| | pairs | loss | error rate |
|---|--:|--:|--:|
| the default, 3 bits, against DDP | 16 | -1.84% ± 0.75 | -1.35% ± 1.15 |
| the same without seed 116, where DDP's loss was 1.303 | 15 | -1.19% ± 0.40 | -0.59% ± 0.91 |
| no holdback, against DDP | 4 | -0.77% ± 0.29 | -1.03% ± 1.01 |
| no holdback, against the default | 4 | +0.50% ± 0.64 | -0.12% ± 0.54 |

Nothing shows that the holdback harms ScaledAdam, but four pairs cannot show a harm under about 1%. That compression beats float32 is no gain to count on:
the best rate is half of one that diverges, and noise that shortens Adam's steps may simply steady the run. We did not test that, nor 16x.

Each run had 8 epochs of 3.7 hours, and its model is the average of the last two. DDP's had a loss of 1.1795 and a character error rate of 31.0%. The gate's limits are +0.4% and +1%.
