# Averages in place before the commit

The ring exposed 25 ms of a step, but a PyTorch script waited ten times as long or more. An outside
measurement, which we did not repeat part by part, found 0.38 s of copying and dividing after the
commit at 1.2e9 values, and in bfloat16 another 0.34 s of conversion on autograd's thread.
[The page of earlier builds](archive/figures-of-earlier-builds.md#through-pytorch) has the figures before and after.

Only the chosen option in each table was built. The others were rejected by the reasons given.

## Dividing early

A chunk can be written as an average only if the sum of the members' weights is known.

| option | |
|---|---|
| guess it, and repair a wrong guess | `weigh(frames)` makes every guess wrong |
| divide on the device, after the commit | no help on the CPU, and bfloat16 would be rounded twice |
| put the weight beside the last parameter, which is sent first | if that parameter goes unused, every decode waits for `finish` |
| **give it a chunk of its own, sent at `begin`** | two more small chunks a step, in PyTorch jobs only |

The codec multiplies in float32 and then rounds once, as `torch.mul` did, so no average changed.

## Where they go on the CPU

A retry needs the gradient and the old residual. A commit needs the average and the new residual.
Until the outcome is known all four must exist: **12 bytes a value beyond the gradient, or 10 in
bfloat16**. The aim of 8.5 would mean decoding over the gradient. One could rebuild that from the two
residuals and the messages, but only to within rounding, and a retry would no longer give the bits
of an undisturbed step.

So the average goes to a second buffer, which becomes `.grad`'s memory. DDP's `gradient_as_bucket_view`
has two traps here: the next backward pass may accumulate into the buffer, and a script may keep an old
`.grad`. One rule covers both. A buffer is reused only if no tensor shares its storage.

## Where they go on a device

| option | host, float32 | device |
|---|---|---|
| a full pinned buffer of averages | 16 bytes a value | nothing more |
| decode over the staged input, and download again for a retry | 12 | a second gradient |
| **a small outbox, uploaded into the gradient's own memory** | 12.1 | nothing more |
| upload the compressed result, and decode there | 12 | a kernel that we could not run |

No GPU could be had, so no kernel was written. It would take the place of `Outputs::decode`, or start from
a `StepResult`: the compressed step with the codec's state. The host would still decode for the row
and column scales. Encoding has no such seam yet.

- **A gradient's memory may not be its own.** For `x + p.view_as(x)`, autograd gives `p` a view of a
  tensor that earlier layers still need. We take the memory only if nothing shares it. Autograd holds
  a reference during the hook, so we look at the *next* hook.
- **Uncommitted averages were visible at first.** We left them in `.grad`, and cleared that on failure.
  But a backward pass that raises tells us nothing, and a late upload could land after the script's
  `zero_grad(set_to_none=False)`. Now `.grad` is None for as long as the ring may write there.
- **`threading` is not safe from Ctrl-C.** The test that raises at every point of `backward()` broke a lock
  inside `Thread.start`. The device's threads now use only native locks and queues.

We removed six safeguards in turn: both checks for shared memory, the waits for downloads
and for uploads, the hiding of `.grad`, and the cutting of compiled graphs. A test failed each time.

## When the averages are not there

A step may be replayed, or delivered again after Ctrl-C and `zero_grad`, or its loss scale may have
changed with a copy of the model. Our first design kept destinations alive across calls, and had a repair for
each case. One mechanism replaced them: the last step is kept compressed, with the codec's state from
before its commit, and is decoded again whenever the buffers are not known to hold it. That costs a
copy of the scales at each commit, and a second decode for each replayed step.

## torch.compile

One graph yields all its gradients at its end. The compiler cuts it for DDP, which it finds in a class
attribute, so the wrapper puts itself there. That is a private name, and a test guards it. DDP's 25 MB
would leave a small model in one part, so ours are 1/32 of the model, from 1 to 25 MB. We did not tune that.

## What we got wrong, and what is left

- **We expected CPU to fall to 60%, and in float32 it fell to 88%.** The estimate came from a Xeon, where the
  division was a large share. On the EPYC it is not. The codec is most of what remains: in a profile on the
  Xeon, encode took 1,628 samples, decode 713 and the network's threads 811. We did not make it faster.
- **The simulated device exposes 0.8 s at full size**, and we do not know why for certain. Its "bus" is
  `memmove` on the same memory as the codec's, and about doubles a worker's traffic. Four workers without
  it, which double the machine's traffic too, exposed 0.26 s. So bandwidth is a likely part, and the
  uploader's Python may be another. A first run in bfloat16, with an outbox of 32 MB and cold memory, gave 0.76 s.
- **Hooks cost about 45 µs a tensor** on autograd's thread with warm caches, a third of it in waking the
  network's thread. With 64 workers on 32 cores that is probably most of what is exposed.
- The benchmark sleeps for its compute, and reuses its gradients' memory. A real backward pass on the CPU
  frees a gradient's pages in each step: under the wrapper inside `backward()`, and otherwise in `zero_grad`.
- **The first sink made AVX2 slower.** It passed every block through a buffer, and the blocking NumPy call took 3 to 9% more
  CPU than at `3c3dbe4`, in three noisy pairs of runs. Aligned float32 is now streamed as it is decoded again. The machine was
  too busy to show more than that decode's share is about what it was, and the published table is from before this.
