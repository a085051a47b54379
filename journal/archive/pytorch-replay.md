# Replaying missed steps through the user's own loop

A worker that is behind must do to its replica exactly what the others did: their clipping, their
schedule, their scaler's skips. All of that is the user's code, in a loop that we cannot see.

## Who runs the update

| option | the script changes by | verdict |
|---|---|---|
| call `optimizer.step()` ourselves | nothing | wrong: it misses clipping, schedule and scaler |
| take the update as a callback | its whole loop body | right, but not three lines; not built |
| always send a copy of the model | nothing | 12 bytes a value with AdamW, against 0.25 a missed step; kept as the fallback |
| **each `backward()` delivers the next outcome, ours or missed** | `range` to `model.steps` | chosen |

The loop cannot tell a replayed step from a live one, so nothing about it needs to be known.

## What a replayed step costs

A replay that costs as much as a step never catches up. CPU time of one step of the speech example's
model, median of 40, on a busy machine:

| | ms | a gap of 10 s closes in (computed) |
|---|---|---|
| forward, backward and update | 62 | never, but for the time that the others spend communicating |
| the backward pass cut off at the model's outputs | 35 | 13 s |
| `if not model.replay():` round both passes | 5 | 1 s |

The second needs no change, so it is the default, and the third is one optional line. We cannot skip
the forward pass unasked: the loop needs outputs of the right shapes, and those vary with the batch.
Running it under `no_grad` would save a little more. We did not, since a loss that reaches the
parameters some other way (an auxiliary loss kept on a layer) would then fail, and a compiled model
would compile again. With the graph only cut, such a path is computed and then overwritten.

## Gradients that must not count

A copy of the model can arrive between micro-batches, or inside `backward()`. `.grad` then mixes old
weights with new. Every step already sums a weight for each worker, for unequal numbers of frames,
so such a worker hands in weight zero and no tensors, once. `test_survival.py` retrains one model
alone on exactly the batches that each step says it counted, and gets the same weights.

## Finding the scheduler and the scaler

An optimizer refers to neither. Had we required `scheduler=` and `scaler=`, a script that left one
out would run well until its first restart or change of scale. To refuse such a script we would have
to find them anyway, so we use what we find: one search of the live objects when training starts
(0.3 s of CPU). Two candidates are refused, never guessed between.

The first search used `gc.get_objects()`, and made *another thread* fail with a `SystemError`: the
list held a tuple that the thread was still building. `gc.get_referrers` on the classes does not.

What we cannot find is a loop that depends on something local. So each step carries 32 bits of a hash
of a sample of its weights, and a worker that differs from the majority stops. The sample was of one
parameter a step, until a test failed now and then: its parameter was a bias before a normalization, which
gets no gradient, so a wrong learning rate often left it the same. It is now of eight.

## Mistakes that the tests found

- After an overflow we put infinities in every `.grad`. A parameter that no optimizer holds is never
  zeroed, so every later step overflowed too, until the scale was zero.
- The native ring hid its callbacks from the garbage collector, so a closed worker kept its model.
- Our first reference was wrong. When autograd gives two parameters one gradient's memory, DDP keeps
  it shared and `GradScaler` unscales it twice. We give each its own, and never scale in place.
