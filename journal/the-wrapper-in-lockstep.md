# What the wrapper is told, and what it observes

The wrapper of ace43432 scanned the heap, patched PyTorch and probed samplers, to carry a script through a worker's absence. Lockstep made most of that needless.
Four things were left that a healthy run needs.

## The loss scale

Residuals are kept unscaled, so ringsum must know the GradScaler. It is now told, by `scaler=`. A released script that does not name its scaler has to stop at once.
Waiting for its first overflow would stop it after thousands of steps. `GradScaler.step` first asks the optimizer for `_step_supports_amp_scaling`, so an untold wrapper puts
an object there that raises. That is a private attribute, on the optimizer that we were given. `scaler=None` leaves it alone.

## A step that is thrown away

- Only an explicit `model.discard()`: a released script that skips a spike would have it come back in silence. Rejected.
- Chosen: the optimizer's public hooks say whether it has stepped. If its gradients are cleared before that, its tensors' residuals are written off. While that recurs, steps travel as float32.
- The same from the very first step: a script that reads `.grad` by hand would lose all error feedback. So the rule starts with the first update, or with a resume.
  A fresh run that skips its very first step must call `discard()`.

A hook that was given no optimizer meets it through PyTorch's public `register_optimizer_step_pre_hook`.

## Gradients that a script moves to shared memory

ace43432 patched PyTorch's storages. A copy-on-write clone now keeps the memory. On 54e6 parameters, page faults (52,750 a step) and peak memory (1,758 MB) are as they were.
Memory that PyTorch does not own cannot be cloned so, and is copied. `ringsum bench --backend torch` drew its gradients in NumPy's, which raised its exposed time to 320 ms and its memory by 430 MB.
It now draws them in memory that needs no copy.

## A sampler's state

The `Loader` used to replace `state_dict` on the script's sampler. Now only `loader.sampler` has the loader's state.

## Measured

Two workers on four cores, on a machine with a load of about 50, in three alternating runs. Each figure is a run's median, in ms. The noise is larger than any difference.

| | ace43432 | lockstep |
|---|---|---|
| a step of 1.4e6 parameters in 316 tensors | 61, 41, 41 | 68, 30, 60 |
| a step of 18e6 parameters in 20 tensors | 194, 105, 116 | 147, 122, 189 |
| exposed, `ringsum bench -n 2 --values 1e8 --forward 0.1 --backward 0.3 --backend torch` | 63, 86, 64 | 51, 64, 179 |

## What failed

Once the step listed its absent tensors, we removed the small tensor that had counted them. The divisor then sorted first, into the chunk that the ring holds back until `finish`,
and no byte left during the backward pass. `test_exchange.py` caught it. A placeholder now sorts first.
