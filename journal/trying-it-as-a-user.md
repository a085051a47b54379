# Trying 0.2.0 as a new user

`make test` runs only a short form of the fleet's tests, builds no wheel, and has a few checkpoints of 0.1.0. The rest had not run since the speed work.
This is what ran before the release, on three to nine cores of a saturated machine. It led to no change of code.

## The fleet

All 33 tests of `make slurm` passed at their first try: 32 at 05bbfdc9, in 34 minutes, and the wheel's at 16189623.

## Installs

| | result |
|---|---|
| `make demo` in a fresh clone of 7a9c6359, with no `.venv` and no PyTorch | Passed. With the download and the build it took 34 core-minutes. |
| The wheel of 16189623, and an install from its git URL, each in a new environment that borrowed only PyTorch | The README's example lost one worker, then all after step 100, resumed at step 101, and ended at a loss of 0.0012. |

- Debian 12's pip 23.0 refuses `name @ git+file:///path`. It takes `git+file://localhost/path`.
- The wheel's first trial killed its worker before the ring had formed. With no `--restarts`, the other three were still waiting for it when we stopped them after three minutes.
  The first ring needs all of `workers`, up to `join_timeout`. The README now lists that. The second trial waited for the first step.

## What 0.1.0 stored

Tag v0.1.0 was built, and saved all of these. They were loaded at bab0b91e. These trials are not among the tests.

| saved | result |
|---|---|
| 120 states of a ring of one, with random shapes of up to five dimensions, widths and compressions | Each next step had the bits of 0.1.0's own. |
| 26 checkpoints of two workers, on a model with convolutions, an LSTM, BatchNorm, and tied and unused weights. They cover widths, bfloat16, a scaler, Muon, Adafactor, sparse gradients, shared buffers, `torch.distributed.checkpoint`, an optimizer alone, and lhotse's sampler. | Each resumed at its step, with the same weights and the same later batches. Four steps later the two releases' updates differed by under 0.1% at 32 bits, 0.7% at 8, about 24% at 16x and 56% with Muon. We take that for other quantization noise. |
| The five examples of 0.1.0 for frameworks, after their first epoch | The same files resumed and finished. Lightning's first trial failed since we had raised `--epochs`, which its `OneCycleLR` does not allow. |

## What 0.1.0 documented

Its examples for NumPy, its demo, its `ringsum plan` and the command of its Kubernetes pods ran unchanged. Its example for JAX and its `ringsum drill` stopped at once, and said what to do.
A comparison of the two releases' public names, arguments and options found none that was documented and has gone without an upgrade step.

The changelog lacked a step for the old manifest. By reading, its 32 pods would use up its `backoffLimit` of 100 at the fourth fault, since all exit at each.
