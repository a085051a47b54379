# Where a healthy PyTorch step waits

At 1.2e9 values a step exposed 0.1 s on the CPU and about 1 s through the simulated device. We had blamed the memory's bandwidth.
[The benchmarks](archive/figures-of-earlier-builds.md#through-pytorch) have the runs. All are from a 32-core EPYC with AVX2, whose host was often busy.

## The timeline

The ring keeps up. **The backward pass itself ends late**, since its thread is slowed. In ms after the pass should have ended, over two steps of two workers:

| before these changes | the last `add` | the commit | `backward()` returns |
|---|--:|--:|--:|
| 2 workers | 79 to 103 | 97 to 138 | 102 to 145 |
| the simulated device | 813 to 879 | 940 to 1,001 | 946 to 1,005 |
| 4 workers, 10 Gbit/s | 128 to 159 | 168 to 214 | 174 to 219 |

The script alone exposes 30 ms. With timers around them, the 363 hooks took 45 ms in one run and 82 in a disturbed one, nearly all of it CPU time.
They take 25 on a newer EPYC with a smaller model. We suppose that each finds its caches cold. A real device computes meanwhile, and the benchmark's sleep does not.

## Options

| | measured | |
|---|---|---|
| the simulated bus copies in Rust, with no GIL and with streaming stores | 1,096 ms to 331 | **kept** |
| "Total the row and column tallies as each run is decoded, and not at the commit" | vote to commit at the root: 9 and 9 ms, against 10 and 14; 3 ms either way at 3e8 values | removed: no clear gain |
| the ring's threads in `SCHED_BATCH` | hooks are no longer preempted, but 120 ms against 95 to 132 | not kept |
| prefetching 6 blocks ahead, not at all, or with other hints | encode of 2e8 values on 8 threads: 90 to 96 ms, against 92 and 95 | not kept |

The first **mends the simulation, and makes no real device faster**. The old bus ran eight Python threads beside autograd's, and read every line
before writing it. A real one does neither. We changed both at once, so we do not know each one's share. It costs 80 lines of Rust, some unsafe.
The uploader's Python, which a real device needs too, is still measured: 0.1 s of CPU a step.

## What is left

- **CPU did not fall.** Of 4.8 s, encode is 3.2 and decode 1.0. They move 16 bytes a value, and on 8 threads prefetching makes no difference.
  Reaching 55% of `3c3dbe4`'s needs a quarter less, and we found no way to that with the same bits.
- **Four workers take 6% more CPU than at `1ce5fb1`** in these runs, though 3% less in one earlier pair. They write to sockets a quarter more often. We did not find the cause.
- **A period of 1.04x leaves 61 ms**, and hooks and the commit took about that with an idle ring. The next section attacks both. Not tried: a hook in native code.

## The commit, and the hooks

Every member folded the step into its scales before passing the decision on, so the fold was waited for once for each level of the commit tree.
Sending first would still leave one wait, and the network thread that folds is the one that must write. So the fold is now owed to whoever next reads the codec,
which no reader can tell, and a spare thread pays it while the caller computes (7038e1d). With 2e8 values on busy cores, `finish` took 8 ms where it had taken 14.

A hook took 40 us after another, and about four times that after a pause. So a hook now only notes its gradient, and the work is done for a bucket at a time (6acc1b8).
A bucket is an eighth of what has come or of what is left, whichever is less. On a device each gradient still gets its own event in its hook, since the next may be on another stream.

One run each, of 2 workers with 1.2e9 values:

| | exposed, ms | in hooks | in `finish` | CPU, s | |
|---|--:|--:|--:|--:|---|
| no buckets | 100 | 38 | 14 | 4.6 | |
| **buckets** | 80 | 26 | 15 | 4.9 | kept |
| ... and 5 threads in place of 8 | 101 | 33 | 17 | 4.4 | not kept |
| ... and 8 times the backlog before another thread is woken | 93 | 25 | 30 | 4.3 | not kept: each of a large ring's hops would wait for it |
| the simulated device, no buckets | 325 | 78 | 18 | 6.8 | |
| ... with buckets of a sixteenth | 207 | 42 | 21 | 6.7 | |

Fewer threads at once use a tenth less CPU, which fits a codec that waits for memory, but they expose more. **The published runs are slower than these**, and miss every target.
In a trace of the simulated device, 168 of 193 ms had gone before `finish` was called, and only 42 of them in our hooks. With one worker it was 100 of 119.
We suppose that the script's own Python is slowed by the copies, which share its memory and its GIL.

## A third round: off autograd's thread, and a shorter last trip

Timers and traces, in ms, on a 32-core Xeon that was partly busy:

| | 2 workers, 1.2e9 values | 64 workers, 12e6 values |
|---|--:|--:|
| the script alone, as one worker | 12 | 12 |
| our hooks | 14 | 20 |
| the script's own Python, slowed | 5 | 12 |
| the last chunks' trip and the commit, of which 3 to 4 were the commit's own work at full size | 9 | 17 |
| the fingerprint, and putting the averages in `.grad` | 4 | 9 |
| all, for one worker | 47 | 70 |

A hook that does nothing costs nothing that we could measure, so a hook in native code would not help. No line of ours stood out either: all are slow with cold caches.
Each figure below is one run on the EPYC, unless it says otherwise.

| attack | measured | |
|---|---|---|
| less Python for each tensor, and one wake-up and one download for each bucket (dee3001) | 2 workers, 3e8 values: 79 ms to 69. 64 workers: 105 to 92. The simulated device: 235 to 198 | **kept** |
| a *courier* thread hands buckets in, while the backward pass computes without the GIL (6232c88) | 2 workers: 69 to 56, and time in hooks 18 to 11. 64 workers: no gain, and 9 ms went before the wait, we think in ending the thread | **kept**, with a thread that lasts (ee1f54d) |
| the codec saves its state as it folds a step in, and not at the next commit (ea0b4c0) | not timed apart | **kept** |
| the last 16 chunks have 2 KiB, not 12 (8cf1c90) | 64 workers at 50 Mbit/s, on the busy Xeon: the last trip 18 ms to 15. With the rows above, the rehearsal's healthy step 62 to 54 | **kept**, for `nested` |
| the last 32 have 1 KiB | the trip 12, and the rehearsal's step 51 | not kept: a quarter more frames, and each costs CPU |
| neighbouring chunks get neighbouring rooms in the upload queue, and go as one copy (8775940) | 5,098 copies a step, no fewer than before | removed |
| chunks of up to 256 KiB in the largest steps | 2 workers: 82, 81, 82 against 86, 87. The device: 242 against 246. 4 workers: 245 against 226, and later 168 and 183 with nothing beside them | not kept: no clear gain, and we cannot try their bursts in a large ring |

**Wrong guesses.** Chunks are not decoded in order: a member's own results come well before its neighbours', so a batch of uploads holds every other chunk.
And short chunks in `direct` unbalanced it by 0.9%, since one chunk too many is fifteen messages too many.

Short chunks help only where a chunk takes long on the wire. At 10 Gbit/s it takes 50 us, so **the reference job gains nothing from them**, although its scaled copy does.
We did not try a vote that rides on data: a member may vote only once it has the whole result, and by then it has little data left to send.

**What is left.** Four workers, or two with simulated devices, move 80 GB or more in the backward pass's second, and a copy on that machine moves 62.
The script's Python then runs at half speed, and waits for the GIL behind the uploader's. A real worker has its memory to itself, but we could not measure that.
An uploader in native code would free the GIL, and needs a GPU to be tried on. The codec is four fifths of the CPU, and this round's fall in it is mostly the cheaper holdback's.
