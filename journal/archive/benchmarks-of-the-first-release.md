# The benchmarks of the first release, run by run

The number that matters is **exposed time**: from the moment that all workers start a step to the
moment that the last one has its sums, less the compute. It includes encoding and the commit.

The **wire floor** is `2 (n-1)/n x 2 bits x values / link rate`, and times are quoted as a multiple
of it. **Compression** is a float32 ring's bytes over all the bytes that ringsum hands to sockets.
`ringsum bench` runs at a job's default, `compression=16`, whose floor is that of 2 bits. With `--bits`, the floor has that many.
The tables from [Results on one machine](#results-on-one-machine) on are older, and need `--bits 2`, which sends a seventh more.

`ringsum bench` times steps as they are from step 101, with [the holdback](../../docs/accuracy.md#the-holdback). That adds 12% to the CPU time at 2 workers, 6% at 4 and 3% at 8
([four pairs of runs each](../the-holdback.md#its-cost-in-time)). Figures from commits before `2c0c089` are without it.

## Through PyTorch

`ringsum bench --backend torch` times a script's forward pass, backward pass and `zero_grad` in `DataParallel`.
The passes sleep for 0.5 s and 1.0 s, and yield fresh gradients. Every answer is checked.

All runs have [the holdback](../../docs/accuracy.md#the-holdback), as a job has from step 101, and are from a 32-core EPYC with AVX2. *Before* is `8639f74`.
Each figure is one run's median of 3 steps, or of 5 at 64 workers. The *period* is the median run's, over that of the script alone: 30 ms exposed, or 55 at 64 workers.

| 1.2e9 values, unless stated | exposed before, ms | exposed | period | target | CPU before, s | CPU |
|---|--:|--:|--:|--:|--:|--:|
| 2 workers, loopback | 101, 94, 91 | 86, 87, 97\*, 92\* | 1.04x | 1.04x | 6.9, 6.6, 6.5 | 5.9, 6.2, 5.9\*, 5.6\* |
| 2 workers, simulated device | 344, 339, 441 | 246, 306\*, 254\* | **1.15x** | 1.07x | 10.0, 10.0, 10.4 | 8.6, 8.9\*, 8.1\* |
| 4 workers, 10 Gbit/s | 347, 265, 361 | 226, 248\*, 279\* | **1.14x** | 1.04x | 8.6, 8.1, 8.5 | 7.5, 7.4\*, 6.9\* |
| 64 workers, 12e6 values, 100 Mbit/s | 116\*, 123\*, 140\* | 166\*, 115\*, 124\* | 1.04x | 1.05x | 0.23\* | 0.23\* |
| the same for 300 steps: the median | | 138\* | **1.053x** | 1.05x | | 0.23\* |
| ... and the slowest 1%, of which the worst exposed 813 | | 211\* | 1.10x | 1.10x | | |
| earlier, at `e04b25b` and without the holdback: 16 workers, 120e6 values, 1 Gbit/s, and a last backward pass of 0.25 s in 1.5 s of compute | | 429, 864, 445 | 1.27x | | | 0.9, 1.0, 0.9 |

\* At `273357b`, while the machine's host was busy: its cores waited for the host's for up to a tenth of the time. The unmarked runs were in turn with those before.

- **Two targets are missed by far, and the rest have no margin.** The script alone ran once, on the busy host. Over the 22 ms of an earlier, quiet run, they too would be missed.
- **With several micro-batches only the last backward pass hides anything**, as in the last row (`make bench ROWS=micro-batches`).
- The target for CPU is 55% of `3c3dbe4`'s, which took 9.0 to 9.8 s beside the unmarked runs. That is **about 65%**. One pair on the busy host gave 53%.
- The workers share one machine's memory, and the simulated device's copies use it too. The two rows that miss by far ask for about all its bandwidth. [The journal](../pytorch-step.md) has what we tried.
- At `6bb9de7`, bfloat16 took as long as float32. The peak beyond the model and its gradients was 12.4 bytes a value, or 10.4 in bfloat16.
  **That is without history**, which is kept only while a worker is away or joining, and grows to 4 more.

**Under `torch.compile`**, a real Conformer of about 3.5e6 parameters on 2 workers at 100 Mbit/s waited 2 to 3 ms after its backward
pass, as it does uncompiled (2 to 7). At `3c3dbe4` it waited 72 to 77 ms. Those are three runs each, on a machine too busy to compare whole steps.

    make bench ROWS="torch-loopback torch-10gbit torch-device torch-64"
    python -m benchmarks.pytorch.conformer --workers 2 --threads 1 --width 192 --depth 4 --clips 4

## The rehearsal

`make rehearsal` runs the reference job, scaled, from launch to its last checkpoint: `DataParallel`, AdamW, a forked loader, etcd, different initial weights,
racks of 16 behind 4:1 uplinks, 0.01% of packets lost, rare stalls, and the events below. **Goodput** is the gradients that counted, over what as
many workers would have computed with a free network and no faults, from the last worker's arrival.

Two runs of 20 minutes: 64 workers with 6e6 values on 50 Mbit/s links, on an otherwise idle 32-core Xeon. They differ in commit and seed, and were not run in turn.

| seconds of the whole job lost: mean, and worst | times | `df86a30`, seed 0 | `844b14b`, seed 1 | aim |
|---|--:|--:|--:|---|
| the start | 1 | 5.6 | 9.0 | |
| a process freezes for 2 s | 20 | 0.46, **2.02** | **1.14, 4.08** | 0.5, 1.2 |
| a machine dies silently, and restarts with an empty disk | 4 | 0.67, 0.90 | 1.23, 1.59 | |
| a link falls to a tenth for 30 s | 1 | 1.7 | 6.4 | |
| a rack, a quarter of the job, is partitioned for 15 s | 1 | 10.2 | 7.7 | |
| etcd's leader dies | 1 | 0.0 | 0.0 | |
| a NaN | 1 | 2.3 | 2.6 | |
| the loss spikes 300-fold | 1 | 3.5 | 4.9 | 5 |
| a flush, and a checkpoint to memory | 1 | 9.8 | 9.7 | |
| exposed in the median step, and in the slowest 1% | | 0.047, 0.86 | 0.096, 1.62 | |
| **goodput** | | **93.0%** | **88.0%** | 95% |

**Both miss the aim, and the later run is much worse.** [The journal](rehearsal.md#a-worse-run) says what is known of why.
In the first, the worst freeze was of rank 0, which is never bypassed. In neither was a healthy worker evicted, and
`ringsum check` found no promise broken, though this record cannot show conservation. A worker's memory peaked at 1.0 GB, PyTorch's own included.
The rehearsal has not been run on separate machines.

## What a healthy step has lost

The tables after this section were measured at `46d67a7`. The aim is to be within 3% of `3c3dbe4`, and no slower at 256 workers.
That commit took turns with `c3f459a`, with the same code to draw gradients. No answer was wrong.

| `ringsum bench`, ms | | `3c3dbe4`, 2 bits | `--bits 2` | more by | the default | more by |
|---|---|--:|--:|--:|--:|--:|
| `-n 256 --values 12e6 --rate 100mbit` | step | 1325, 1379, 1338 | 1419, 1419, 1323 | **6%** | 1339, 1407, 1271 | 0% |
| | a worker's CPU | 160, 165, 159 | 171, 171, 160 | 7% | 163, 169, 154 | 2% |
| `-n 64 --values 1e6`, on 4 cores | step | 85 to 160 | 85 to 157 | 0% | 99 to 169 | **7%** |
| the same with `--values 1.2e6` | step | 100 to 179 | 104 to 191 | **4%** | 103 to 186 | 3% |

- The first case ran on a 32-core EPYC, and each figure is one run's median. The others ran three times on each of four virtual machines of unequal speed,
  and *more by* is the median of 12 pairs. **Single pairs ranged from -12% to +24%, so a difference of 3% is within the noise.**
- At 1e6 values the default's result is just large enough to be cut into 32 chunks, where 2 bits give 16. At 1.2e6 both have 32.
- [The journal](../cpu-of-a-healthy-step.md#a-third-attack) has the causes.

These rows have not been repeated since `26d0d28`, which ran on a busy 32-core EPYC. Each figure is one run's, in ms.

| `ringsum bench` | | `3c3dbe4`, 2 bits | `--bits 2` | more by | the default |
|---|---|--:|--:|--:|--:|
| `-n 16 --values 1024 --mix one --rate 1gbit` | step | 2.66, 2.59, 2.60 | 2.69, 2.69, 2.62 | 3% | 2.67, 2.76, 2.54 |
| | CPU | 0.91, 0.89, 0.89 | 0.89, 0.90, 0.89 | 1% | 0.90, 0.93, 0.85 |
| `-n 64 --values 1.2e6 --rate 10mbit --forward 0.5 --backward 1.0`, on 4 cores | exposed | 104, 106, 106 | 100, 101, 98 | -6% | |
| | CPU | 45, 45, 45 | 48, 50, 49 | **8%** | |
| the same with `--min-workers 33` | exposed | | 115, 117, 104 | **9%** | |
| | CPU | | 57, 58, 56 | **28%** | |

- **Only the last case has the fast heartbeats** that a job of 34 workers or more sends by default. `3c3dbe4` had none, and `ringsum bench` has none unless it is given `--min-workers`.

## Results on one machine

All workers share one virtual machine of 32 cores and 125 GiB, with Linux 6.18 and PyTorch 2.16. We used
two: a **Xeon** (Emerald Rapids, AVX-512) and an **EPYC** (Zen 3, AVX2 only). The EPYC ran nothing else.
The Xeon was idle but for a few builds and small tests at the lowest priority.

Settings are the defaults but for `bits=2`, with MTU 1500. That means **`nested` at 2 bits**, except that the step of
1,024 values is `direct`. Both pass [the accuracy gate](../../docs/accuracy.md). Every run checked its answers, and
none was wrong. Both ran `46d67a7`. **The EPYC's host was busy** during the rows that ran once: the machine waited
for its processors 0.4 to 2.5 s a second, where 0.01 to 0.06 is usual.

A figure is a run's median step. Where there were three runs it is their median, with the worst run in
brackets. **The others ran once.** A figure in bold misses its target.

| case | target | Xeon | EPYC |
|---|---|---|---|
| 16 workers, 1 Gbit/s, 120e6 values | 1.25x the floor | 508 ms (508), 1.13x | 532 ms (532), 1.18x |
| against Gloo, and its float16 | 13x, 7x | 15.7x, 8.1x | **10.7x, 5.7x** |
| its compression | 15x | 15.49x | 15.49x |
| its slowest 1% of 1,000 steps | 1.6x the floor | not run | **1.67x**, in two runs of 500; the worst step 2.02x |
| 256 workers, 100 Mbit/s, 12e6 values | 1.25x the floor | 741 ms (793), **1.55x** | 1,053 ms (1,085), **2.20x** |
| behind 4:1 uplinks | 1.35x | 749 ms (755), **1.57x** | **2.15x** |
| with FIFO queues | 1.5x | 746 ms (774), **1.56x** | **2.30x** |
| its slowest 1% | 1.6x the floor | **1.73x**, of 300 steps | not run |
| overlapped, 16 workers | 0.1 s exposed | 0.025 s (0.025) | 0.039 s (0.039) |
| overlapped, 256 workers | 0.1 s exposed | 0.069 s (0.070) | **0.30 s** (0.34) |
| full size: 4 workers, 10 Gbit/s, 1.2e9 values | 10x Gloo | 0.64 s against 8.46, 13.1x | 1.03 s against a disturbed 14.3; **7.5x** Gloo's usual 7.7 |
| its CPU, for a worker and a step | 3 s | **3.6 s** | **6.6 s** |
| its memory, beyond the gradient | 3.3x; the aim is 2.3x | 3.09x | 3.09x |
| [encode plus decode](codec-speed.md), 1 and 4 threads | 3.5x a memcpy | **4.6x, 4.2x** | **10.3x** (10.8), **6.6x** (6.7) |
| 1,024 values, 16 workers | 3x Gloo | 1.59 ms against 11.7, 7.4x | 2.40 ms against 34.1, 14x |
| 512 workers, 600 tensors against one | 1.2x | 750 ms against 678, 1.11x | 858 ms against 891, 0.96x |
| its exchanges in sequence, counted from the plan | under 100 | 18, and the vote's | |
| 1,000 workers, 25 Mbit/s, 3e6 values | 1.5x the step of 256 | 1.14 s against 0.65, **1.75x** | 1.99 s against 0.70, **2.84x** |
| its forming, and a worker's sockets | 15 s, 200 | 13.9 s, 54 | 3.1 s, 54 |
| its recovery from a kill, a silent host, 50 kills at once | 5 s | 2.1 s, 4.8 s, 2.2 s | not run |

Forming is mostly the first touch of memory, and is quick where an earlier run has just used it. The
record of 1,000 workers is a light one, which cannot show conservation. Not run: Gloo at 256 workers, and
Gloo's float16 and Open MPI at full size. Start-up and restarts are in [the figures on copies](figures-on-copies-and-slow-links.md).
Slow links and pauses are in [the figures on late workers](figures-on-late-and-frozen-workers.md),
and recovery at 64 workers in [the figures on faults](figures-on-faults.md).

### Against the baseline and the peers

On the EPYC. Commit `d5d1b97` is the first that does the whole job. It took turns with `46d67a7`, three times.

| exposed ms, median (worst run) | the baseline | now |
|---|--:|--:|
| 16 workers, 1 Gbit/s, 120e6 values | 732 (739) | 532 (532) |
| the same, overlapped | 87 (87) | 39 (39) |
| 16 workers, 1 Gbit/s, 30e6 values | 341 (357) | 155 (156) |
| 256 workers, 100 Mbit/s, 12e6 values | 1,477 (1,510) | 1,053 (1,085) |
| the same, overlapped | 748 (782) | 296 (337) |
| 16 workers, 1,024 values | 2.03 (2.05) | **2.13** (2.40) |

An hour before, a commit with the same Rust (`3eb9d08`) took 556 (564), 42 (43), 162 (164), 1,052 (1,103), 363 (470)
and 2.37 (2.62) on another such machine. That is how much they differ.

The step of 1,024 values has become 5% slower, and sends a fifth more bytes, since votes now carry what the status
and the search for slow links need. The peers ran once on the Xeon, in turn with ringsum:

| 16 workers, 1 Gbit/s, 120e6 values | exposed (ms) | over the floor | CPU a step (s) | memory (MB) |
|---|--:|--:|--:|--:|
| bare TCP, the same bytes | 491 | 1.09x | 0.04 | 1 |
| **ringsum** | **505** | **1.12x** | 0.46 | 1,511 |
| Gloo, float16 | 4,112 | 9.1x | 1.05 | 251 |
| Gloo, float32 | 7,942 | 17.7x | 0.95 | 10 |
| Open MPI 4.1.4, float32 (earlier, on an EPYC) | 12,510 | 27.8x | 12.4 | 240 |

### What limits the misses

**Limited by the test machine**, where one computer does the work of a fleet:

- **256 workers** need 0.69 s of all the Xeon's cores a step, and 1.0 s of the EPYC's. That hides whatever
  uplinks and queues do. On the Xeon a profile gives 37% of it to the kernel's handling of packets, much of
  which is the lab's own switches, 33% to the codec, and most of the rest to system calls and copies. On the
  EPYC their 16 bytes a value alone take 0.7 s of a memory that manages 62-74 GB/s.
- **1,000 workers** need 1.03 and 1.64 s of all the cores. A worker's own CPU hardly grows with the ring.
- **Full size on the EPYC** moves 77 GB a step through that memory. Waiting for it counts as CPU time.
- **The tail at 16** may be the machine's too, but we have not shown it. Both times that we
  ran it, the machine waited more than usual for its host's processors.

**Limited by ringsum:**

- **256 workers reach only 1.26x with cores to spare** (the EPYC, with links at a quarter of the rate; 1.28x
  behind 4:1 uplinks, and 1.26x with FIFO queues). Their bytes alone take 1.18x over bare TCP, since the
  outer rings get more bits, which the accuracy gate needs. [The journal](../flow-control.md) has what we tried.
- **The codec is bound by arithmetic**, at 1.7 ns a value on the Xeon and 2.5 on the EPYC. It is 80% of the
  CPU at full size. It rotates each value four times, where three would do if conservation were
  [harder to check](../where-partial-sums-add.md).

### Step time against workers

![Step time from 2 to 1,000 workers, with the wire floor and the time that the cores need](scaling.png)

On the Xeon. This small step has only 64 chunks, so the journey of the last one shows as the ring grows. At
1,000 workers it follows the machine's cores.

### The commands

    A="-n 16 --values 120e6 --rate 1gbit"  B="-n 256 --values 12e6 --rate 100mbit"
    ringsum bench $A --backend ringsum --backend tcp          # the tail: --steps 1000
    ringsum bench $A --backend gloo --backend gloo-fp16 --warmup 1 --steps 2
    ringsum bench $A --backend mpi --warmup 1 --steps 3
    ringsum bench $B --steps 8                                # and --oversubscription 4, or --queue fifo
    ringsum bench $A --forward 0.5 --backward 1.0 --steps 6   # and $B
    ringsum bench -n 4 --rate 10gbit --values 1.2e9 --steps 4 # and --backend gloo
    ringsum bench -n 16 --rate 1gbit --values 1024 --mix one --steps 200        # and --backend gloo
    ringsum bench -n 512 --rate 25mbit --values 3e6 --mix small --steps 5       # and --mix one
    make bench ROWS="scaling --repeats 1"
    make bench-codec
    make recovery ROWS="thousand --trials 1"

## Separate machines

Virtual machines joined by tunnels, with 1 to 3 ms round trips and three etcd members. The tunnels use
the machines' own cores, processors may differ by a factor of two, and the network's speed differs from
one set of machines to the next. Commit `46d67a7` unless another is named, `nested` at 2 bits. Every run
of that commit at these sizes is listed, and `ringsum bench` found no wrong answer in any.

| case | target | measured | |
|---|---|---|---|
| 8 machines, 1.2e9 values | 1.3x bare TCP | 4.56 s against 8.47, **0.54x** | met |
| 256 machines, 12e6 values | 1.4x the floor | 0.65 s, **1.35x** | met, but not on an earlier set |
| its slowest 1% of 150 steps | 1.6x the floor | 1.88 s, **3.93x** | **missed** |
| 1,024 workers on them, 12e6 values | 1.5x the step of 256 | 0.81 s, **1.25x** | met |
| faults under load, 1,024 workers | `ringsum check` passes | nothing broken, without `--timed`; [two promises unchecked](#faults) | in part |
| recovery from them | 5 s | 2 of 5 took **6.2 and 6.7 s** | **missed** |

### Speed

**8 machines of 8 cores, 1.2e9 values each, links not shaped** (`ringsum bench --values 1.2e9 --steps 4
--backend ringsum --backend tcp` on each; one run). A step took 4.56 s (worst 4.84), and a bare TCP ring
with the same bytes 8.47 s (8.55). That flatters us, since one flow is slow on this network and ringsum
has several. It used 3.0 core-seconds a worker a step and 3.08x the gradient in memory. Joining took 36 s.
On other machines, at `315d9df`, both were faster: 2.72 s against 5.92.

**256 machines of 2 cores, shaped to 100 Mbit/s.** The floor is 0.478 s for 12e6 values.

| workers | values | steps | median (s) | worst (s) | over the floor | bare TCP (s) | its worst (s) |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 256 | 12e6 | 10 | 0.646 | 1.049 | 1.35x | 0.688 | 0.872 |
| 256 | 12e6 | 10 | 0.647 | 0.723 | 1.35x | 0.641 | 0.877 |
| 256 | 12e6 | 10 | 0.646 | 0.676 | 1.35x | 0.706 | 0.942 |
| 256 | 12e6 | 150 | 0.644 | 3.816 | 1.35x | not run | |
| 1,024 | 12e6 | 10 | 0.808 | 2.429 | | not run | |
| 1,024 | 3e6 | 10 | 0.247 | 0.419 | | not run | |

- **The median probably owes its pass to the machines.** On another set, at `315d9df`, it was 0.70 s,
  **1.47x, a miss**. Bare TCP took 1.8 to 1.9x the floor there, and 1.34 to 1.48x here.
- **The tail is long, and we do not know why.** 17 of the 150 steps took over a second; on the other set
  none did, and the slowest 1% took 1.87x the floor. Bare TCP was uneven here too, though never by as much
  in its 30 steps. The two commits were not run on the same machines, so the code is not ruled out. On the
  Xeon, though, the same tail is shorter at this commit than it was then: 1.73x against 1.98x.
- At 1,024 workers, four share each machine's cores and link, and sum among themselves first. That ring
  formed in 2.1 s, with at most 54 sockets a worker.

### Faults

The recording workload of [faults.md](../../docs/guarantees.md#check-it-yourself), with one trial of each fault: 1,024 workers with 3e6
values, over 702 steps. The run at 256 workers, with 12e6 values over 280 steps, is of an earlier commit and
other machines. `ringsum check` found no promise broken in either, and no healthy worker was evicted. But it cannot time these faults,
and at that time it did not say when a record showed too little for conservation, so count neither as checked by it.
**With `--timed` both runs fail**, on the bold figures.

A figure is the time from when the fault was *ordered* until the ring has its next step. In brackets is
the longest wait between two steps, until everyone was back or the next fault began.

| seconds | bound | 1,024 workers, `46d67a7` | 256 workers, `315d9df` |
|---|--:|--:|--:|
| a worker is killed | 5 | 1.54 (1.54) | 0.95 (2.10) |
| the same, as an etcd member loses power | 8 | 2.48 (1.85) | 2.30 (2.30) |
| a machine loses power | 5 | 1.34 (1.40) | 1.31 (1.70) |
| a rack of 16 machines loses power | 5 | no test: it was still out (1.60) | 1.33 (2.19) |
| a machine pauses for 7 s | 5 | 4.34 (4.34) | 3.93 (3.89) |
| a machine goes silent for 10 s | 5 | **6.22** (4.67) | 4.63 (4.46) |
| a rack and an etcd member are split off for 12 s | 5 | **6.70** (5.00) | **5.89** (4.11) |
| a machine pauses for 2 s | | nobody is evicted (2.09) | nobody is evicted (2.78) |
| a link falls to a tenth for 30 s | | nobody is evicted (3.37) | named and evicted after 9.12 (6.80) |

- **The late figures include the order's own delay.** Cutting the network took 3.0 to 4.1 s to reach
  every machine, and we do not know when in that time it bit. The waits that the cuts caused were
  4.1 to 5.0 s, of which 3 s is `heartbeat_timeout`.
- **A returning rack did not stall the ring while it replayed.** At `315d9df` it stalled the ring of 1,024 for 7.5 s,
  and 19 healthy workers were evicted ([the fix](../coming-back.md)). Now, while its 64 workers
  replayed, the median step took 0.44 s in place of 0.28, and none took over a second.
- **But that rack was not back 24 s after the network was told to heal**, when the next fault cut its
  power. Its workers, four to a link, had gone from a median of 53 steps behind to 21, so we did not see
  them finish. Restarted, all 64 were back in 3.6 s. The silent machine's workers took 20 s to return, and
  the paused one's 10 s. At the end all 1,024 were in the ring.
- **A slow link that four workers share slows everyone**, since workers that share a machine are not evicted
  for it. Steps took 2.3 s until it was mended.

## How well `ringsum plan` predicts

It was given each worker's share of the cores, and one number for each machine: a `--slowness` of 1.4 for
the Xeon and 2.1 for the EPYC, which is the CPU time of the run marked † over the model's. `--measure`
finds that number in a few seconds. The model's own costs come from
[other runs](../machines-and-scale.md#the-cost-model).

    ringsum plan -n 16 --values 120e6 --rate 1gbit --cores 2 --slowness 1.4

| workers | values | link | Xeon: measured, predicted (s) | error | EPYC | error |
|--:|--:|--:|--:|--:|--:|--:|
| 2 | 3e6 | 25 Mbit/s | 0.249, 0.266 | +7% | | |
| 8 | 3e6 | 25 Mbit/s | 0.460, 0.475 | +3% | | |
| 32 | 3e6 | 25 Mbit/s | 0.551, 0.581 | +5% | | |
| 128 | 3e6 | 25 Mbit/s | 0.591, 0.624 | +6% | | |
| 256 | 3e6 | 25 Mbit/s | 0.648, 0.646 | 0% | | |
| 512 | 3e6 | 25 Mbit/s | 0.724, 0.667 | -8% | | |
| 16 | 120e6 | 1 Gbit/s † | 0.508, 0.495 | -3% | 0.532, 0.497 | -7% |
| 256 | 12e6 | 25 Mbit/s | | | 2.412, 2.311 | -4% |
| *the cores are the limit:* | | | | | | |
| 256 | 12e6 | 100 Mbit/s | 0.741, 0.668 | -10% | 1.053, 0.992 | -6% |
| 1,000 | 3e6 | 25 Mbit/s | 1.136, 0.820 | -28% | 1.991, 1.185 | -40% |
| 4 | 1.2e9 | 10 Gbit/s | 0.645, 0.568 | -12% | 1.025, 0.851 | -17% |

For the 256 separate machines, with 2 cores, a slowness of 1.4 and round trips of 2 ms, it gives 0.60 s
where they took 0.65: -7%. So it is within 8% where the lab's links are the limit, and hopeful elsewhere: by
up to 28% on the Xeon, and 40% on the EPYC with its busy host. It takes the slower of links and cores, and ignores their waiting for each other.

### The reference job: a projection, not a measurement

    ringsum plan -n 256 --values 1.2e9 --rate 10gbit --cores 16 --slowness 2.1

For 256 workers, 1.2e9 values and 10 Gbit/s, with 16 of the EPYC's cores each, it projects **0.57 s** for a
blocking call: 1.2x the floor, against at least 7.65 s for a float32 ring. Its errors on the link-limited
runs at 256 workers make that **0.58 to 0.67 s**, where the target is 0.6. With 8 cores it projects 0.97 s
on the EPYC, and 0.64 s on the Xeon.

## Running them

    make bench                                  # every row, three times; needs root, and hours
    make bench ROWS=--list
    make bench ROWS="wire-16 small-step"
    make bench ROWS="wire-16 --baseline ../old" # takes turns with another checkout's `make build`

[benchmarks/rows.py](../../benchmarks/rows.py) is the table of rows and targets. Each row leaves its
JSON, Markdown and plot in `build/benchmarks/`. The largest want 32 cores and 128 GiB.

One case by hand:

    ringsum bench -n 8                                        # on loopback, without root
    ringsum bench -n 64 --rate 1gbit --oversubscription 4     # in the lab
    ringsum bench -n 16 --rate 1gbit --forward 0.5 --backward 1.0
    ringsum bench -n 16 --rate 1gbit --trace trace.json       # every thread and chunk, for Perfetto
    ringsum bench --rate 10gbit --values 1.2e9                # on every machine of a real fleet

On a fleet, start it as you would a trainer, with `RINGSUM_COORDINATOR`, `RINGSUM_SECRET`,
`RINGSUM_WORKERS` and `RINGSUM_NAME`, or under torchrun, mpirun or Slurm.

## Reading them

- Gradients are fresh in every step, and shaped like a speech model's: 363 tensors, most of them
  tiny, with scales decades apart, heavy tails and a sparse embedding. Making and checking them is
  kept out of the timed window: see [the method](../benchmark-method.md).
- `#wrong` counts results that differ between workers, over all their bytes, and sampled runs of
  values that are not conserved. `error` is estimated from the same samples, in the last step.
- Compute is a sleep, as if it ran on a GPU. Time spent inside `pending.add` counts as exposed.
- CPU is one worker's process, without the kernel's work of forwarding packets. Memory is the
  largest peak beyond the caller's gradient, shared memory included and socket buffers not.
- The peers get their best case, one flat tensor summed in place, and their default settings. They
  use the machine's congestion control, which was BBR when we looked. Open MPI spins while it waits.
- A link in the lab lets a burst through after a pause: 72 KiB, or a millisecond of its traffic if
  that is more. That flatters steps of few bytes, for every backend alike.
