# A gradient that the script threw away came back in later steps

**Fixed** for `DataParallel` and `ddp_hook`. **Given up** for `ringsum.join`. A tester of the clients found it, in two forms, with no fault.

## How it showed

A script skipped `optimizer.step()` for a corrupt batch. The next gradient held 46% of that spike, and wrecked the weights.
In a GAN, the generator's pass also fills the critic's `.grad`, which the script clears. Over 200 turns, what the critic's optimizer got was 59% off the true sum.

## Cause

The residual keeps a part of every step, and delivers it later, whether or not an optimizer applied that step.

## Fix

`discards.py`. At a pass's first gradient, the last step counts as thrown away if some optimizer's gradients are gone, and none that holds those parameters has been called with any.

- If nothing of it was applied, and it was a spike, each worker leaves out its residual for the chunks that the next step flushes. That is announced as a write-off.
- After two such steps in 32, every step is a flush, so nothing is put off.

Neither needs agreement, so a worker that judges wrongly costs only bytes, or a write-off.

## What is left

A script on `ringsum.join` makes the very same calls whether it applies a step or not, so nothing can tell. It has `load_state_dict` and `request_flush` to say so.
A worker that is skipped or evicted in the step after a spike still delivers its own part. So does a spike that one optimizer skips and another applies, since a chunk may hold tensors of both. A single step that is thrown away and is no spike leaks as much as any step's error.

## Test

`tests/pytorch/test_discards.py`. Both of the finder's scripts are OK. `test_a_spike_that_a_numpy_script_skips_does_not_come_back` is expected to fail.

## Cost

Such a GAN sends float32, about 15 times the bytes, and its history covers fewer steps. So do LBFGS and SAM, and any script for 32 steps after it has skipped two. A skipped spike loses about one ordinary step's gradient, and changes the view.

## Attacked

A skipped spike stayed out under `no_sync()`, a scaler with an overflow, the hook with bucket views, replicas (whole, ZeRO and HSDP), a kill, a pause and a frozen store.
With the store frozen to the job's end, `write_offs` never listed the drop. Four things broke, with no fault, and the first three were not so before this fix.

- With two optimizers that update the same weights one after the other, the idle one made every step pass for thrown away: one write-off, and float32 for good.
- When one optimizer skipped a step, 75% of a spike that another had applied was dropped.
- A skipped step that was no spike had all residuals dropped, if the next was a requested flush.
- A spike that is skipped by `zero_grad()` before `step()`, as in a hook of Lightning's, still came back.

Those are fixed, and the tester's scripts are OK: `test_what_an_optimizer_has_applied_is_not_written_off`, and the case "cleared before the step".

**Attacked again. The last fix had a new fault.** If some parameters were in no optimizer, and so kept their `.grad`, a skipped spike was not written off, and moved the trained weights by 2,100 steps. It was 1 before.
A spike that is skipped by `zero_grad(set_to_none=False)` and `step()` came back, as it did before.

The first is fixed: parameters that no optimizer holds no longer count (the case "a part is trained").

**A skip by `zero_grad(set_to_none=False)` and then `step()` is fixed.** A step also counts as thrown away if it brought some value other than zero, and no update had any (the case "zeroed before the step").
A gradient that was zero anyway does not count, or a critic's warm-up would travel as float32 (`test_a_gradient_that_was_zero_anyway_is_not_taken_for_a_discarded_one`).
**Cost:** each step looks at its smallest gradient twice, which waits for a GPU. That was neither timed nor run on one.

**That fix was attacked** by another, with real processes, and nothing was found. The earlier scripts' skipped spikes stay away, and a GAN with a `GradScaler`, a sparse table and zeroed gradients ended as it did before the fix.
