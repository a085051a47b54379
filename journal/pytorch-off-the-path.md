# Taking Python off the backward pass

## The problem, and the roofline

`ringsum bench -n 2 --values 1.2e9 --backend torch --forward 0.5 --backward 1.0` exposed about 100 ms, and the aim was 0.4 of that. A model of 20,000 tensors took over twice DDP's time.

`python -m benchmarks.pytorch.tail` splits a trace of that run. On an idle 32-core EPYC, before any change, one run had:

| | ms |
|---|--:|
| the script by itself, with no ringsum (`--backend torch-alone`) | 32 |
| how much later its passes end with ringsum | 45 |
| from the last gradient to the last decode | 12 |
| the commit | 2.7 |
| Python, after the commit | 5.8 |
| all | 99 |

We had expected a backlog in the codec, and there was none. The last tensor has 13e6 values, and its 65 ms of codec work take 8 ms on eight threads. So **the roofline was 32 + 8 + 1 = 41 ms**, of which three quarters are the benchmark's own script.

A hook runs when the backward pass has just emptied the caches, so it costs about five times what a profile of a warm loop shows. It was the count of objects and functions touched that mattered, and hardly the work.

## What each change gained

These are single runs on four cores of a Xeon whose load was 60 to 600, so differences under 3 ms or 8 µs mean little. The first figure is the command above at 6e7 values, where the script alone exposes 24 to 28 ms.
The second is all threads' CPU for a step of 10,000 small tensors in a ring of one, less DDP's in the same minute.

| | exposed, ms | µs a tensor over DDP: `DataParallel` | the hook | `Job` |
|---|--:|--:|--:|--:|
| before | 72 | 70 | 40 | 71 |
| one native call for a bucket, with no second check of each array; no `weakref.finalize`; gradients of a page or two are copied, and not guarded | 63 | 37 | 37 | 40 |
| a native hook gathers the bucket, and no second thread hands it in | 60 | 32 | | 31 |
| DDP's views are kept; no sort to find a gradient that is not zero | 57 | 30 | 17 | 31 |
| all buffers for averages are checked and taken at the first gradient | 48 to 55 | 30 | | 41 |
| on the CPU, usual gradients are handed in with no Python at all | 41 to 45 | 23 | 19 | 26 |

- **The garbage collector was a third of a small tensor's cost.** Each gradient had a finalizer and a tuple that lived for a step, and so set off full collections. It fell from 20 µs a tensor to 1 in the wrapper. `Job` still has 5.
- **The thread that handed buckets in was meant to take work off the backward pass.** But it needed the GIL exactly when the next hooks did. Without it nothing was slower.
- **Taking the buffers at once did less than we guessed**: 9.4 ms in the buckets became 7.8, and 0.6 more at the start. It is what let the last change be small.

The native hook knows only the usual case. A sparse or strided gradient, a parameter with a hook of the script's, and a second gradient in one pass all go to the Python that was there.

**Its first form had a bug.** It took a pass for over only when autograd let go of its callback. A reentrant checkpoint's graph keeps that, so after such a pass inside `no_sync()`, a second with no forward pass through the wrapper was not summed.
The optimizer's guard would have refused that `.grad`. The end of every pass now closes the hook's bucket.

## A device

A device's buckets still pass through Python, once for each bucket, and so does the event that follows each gradient. Two gradients may have been queued on different streams, so one event for a bucket would not be safe.

The uploader woke every millisecond, and made a copy for each chunk under the GIL. Now a chunk's room in the queue is its place in the sum, modulo the queue, if that is free. So neighbours join into one copy. And the uploader waits for a quarter of the queue, or for a lull.
Chunks of 16-bit averages do not join, since a room is sized for float32.

We did not move the uploader to Rust. That was easy for the simulated device alone, and would have improved the benchmark and no GPU. The codec on the GPU has no uploader.

## Afterwards: both aims at full size are missed

One run each on the EPYC at d08208cf, which also has the round's changes to the codec and the threads. The host was busy during the first.

| ms | exposed | the passes' delay | to the last decode | the commit | Python after it |
|---|--:|--:|--:|--:|--:|
| on the CPU | 91 | 62 | 17 | 4.8 | 3.5 |
| `--device simulated` | 188 | 171 | 12 | 2.8 | 5.7 |
| the script alone | 19 | | | | |

The first release had 117 and 383 on another day, and the aims were 0.4 and 0.3 of those. This host ran the script alone in 19 ms and not 32, so its roofline is nearer 28.

**The Xeon's gain did not carry over, and we do not know why.** On the CPU almost none of our Python now runs in the pass, which is still 40 ms late. So we were wrong to put all 45 ms down to the hooks.
With the device the delay was 169 ms before the uploader changed, in a run that a busy host spoilt. There is no backlog in either. Three guesses are untested:

- A thread that a hook wakes takes the backward pass's core for a time slice. The device's delay is about 5 ms for each bucket. The second field of that thread's `schedstat` would show it.
- The script's own Python runs slower while the codec and the bus fill the memory's queues, or share its core's other hyperthread.
- The simulated device poisons 36,000 scattered values a step under the GIL.

With 20,000 tensors, `python -m benchmarks.pytorch.tensors` on the busy Xeon took 1.09 s a step under DDP, 1.37 through `DataParallel`, 1.39 through the hook and 1.47 in a `Job`.
Before, with 10,000, the wrapper took 2.7 times DDP's time, and the hook 1.9 times.

## A sharded replica on CPUs

The aim was 1.3 times a single worker's CPU. **It is missed, at about 2.** With `benchmarks.replicas.cost --values 8e7 --processes 4`, in ms a step:

| | a single worker | sharded |
|---|--:|--:|
| codec and network | 233 | 290 |
| two copies, into shared memory and out | 0 | 135 on an idle core, and 94 with streaming stores |
| Python, which is 0.6 ms for each parameter and process whatever their size | 13 | about 80 |
| all | 246 | 509 |

The copies now use streaming stores. In the benchmark they then took 120 ms, and the total showed no gain beyond its noise: 592 against 264, under `perf`.
With both copies the roofline is 1.56, and with none and no Python 1.18. A faster codec makes both worse.

| option | why not |
|---|---|
| Make `.grad` a view of the shared averages. | FSDP's gradients are views of one buffer, so we cannot see whether the script has a view of its own, which would miss the average in silence. |
| Have FSDP's reduce-scatter allocate shared memory, and read shards there. | The CPU's codec takes a tensor as one run of memory, and shards end inside blocks. |
| Replace the reduce-scatter by sums in shared memory. | It would save seconds of Gloo, and so meet the aim without making ringsum cheaper. |

All three help only a sharded model on CPUs, where Gloo takes seven times what all of ringsum does. On GPUs the copies are the bus's work.

## Not built

- Looking at each `.grad` for views before the wait, and not after the commit. It would hide about 1 ms.
- Larger buckets. They save hooks, and delay the links by as much as they grow.
