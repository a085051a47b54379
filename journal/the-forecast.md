# Calibrating `ringsum plan` again

**The problem.** The plan gave 2 ms exposed where a step exposed 64, and 3.5 core-seconds for the reference job where machines spent 6. The aim was to be within a fifth of every measured row.
[The first model](machines-and-scale.md#the-cost-model) counted bytes and hops rightly, and that part stays.

## What was wrong

| | before | now | found from |
|---|---|---|---|
| a value's time in the codec | 1.9 ns, on an idle Xeon | 4.0 ns | `-n 2 --values 240e6 --threads 8` and `-n 16 --values 60e6 --threads 1`, less their bytes and messages: 4.0 and 4.2. Both keep half of a 32-core EPYC busy. |
| a message | 45 µs | 60 µs | what is left of the CPU time of 16, 64 and 128 workers: 54 to 66 |
| a tensor | 8 µs | 16 µs | 1e6 values as a speech model and as one tensor: 14.3 and 8.6 ms |
| the codec's threads | as many as there are cores | at most 8, or `--threads` | the source. With 16 cores the plan had promised 0.57 s, and eight threads need 0.6 s by themselves. |
| a tensor holds up the backward pass | not at all | 125 µs in PyTorch, and 65 in NumPy | `-n 2` with 12e6 and 400e6 values in 363 tensors: 36 and 53 ms, and 21 and 28. About half of PyTorch's is the script's own time in autograd. |
| after the last gradient | one whole chunk's journey | a hundredth of the step, and a short chunk's journey | the speech model's last tensor, and `crates/plan/src/chunks.rs` |
| two stages of nearly equal speed | the slower one | the cube root of the sum of their cubes | `-n 16 --rate 1gbit --values 120e6` needs 0.42 s of its links and 0.43 of its cores, and takes 0.54 |

The last is the only term that is a fitted shape and no physical quantity. We had left it out before for that reason.

`--measure` counted the bytes of `bits=2`, and ran with narrow first hops. It also had a factor for loopback, from one machine. Both are gone.

**A core's speed is not a constant.** On this EPYC a core takes twice as long with all 32 busy as with two. No default can be within a fifth of both, so the default is the middle.
`python -m benchmarks.forecast` measures the slowness on as many cores as a row has threads.

## The rows that were fitted

We looked at 26 runs while choosing the above, one for each row. Twenty came within a fifth. These did not:

| `ringsum bench` | exposed ms | planned | why |
|---|--:|--:|---|
| `-n 2 --values 240e6 --threads 2` | 430 | 327 | Its CPU time was also a quarter more than planned. |
| `-n 2 --values 12e6`, PyTorch, behind a pass of 1 s | 36 | 46 | A tensor's pause is shorter when the caches are warm. |
| `-n 32 --rate 100mbit --values 12e6`, behind that pass | 23 | 31 | Probably the same. |
| `-n 16 --rate 1gbit --values 120e6`, behind that pass | 51 | 33 | The host was busy. |
| `-n 2 --values 400e6 --threads 1`, PyTorch, behind that pass | 192 | 63 | The sum is about as long as the pass, so exposed time is a small difference. The model's first tensor comes after an eighth of the pass, which the plan does not know. |
| `-n 64 --rate 10mbit --values 1.2e6` | 2,303 | 584 | See below. |

**On healthy links of 10 Mbit/s, a ring's first four to eight blocking steps take 1 to 4 s more.** The later ones took 0.5 s, as planned. With 16 workers it did not recur in 40 steps.
More bytes are sent in those steps, so we suppose that healthy links are probed. We did not see it at 100 Mbit/s.

## The rows that were not

These ran after the constants were fixed, and we changed nothing afterwards. We knew earlier figures for all but the last. Each is the median of three runs, and the last is one run.

| `ringsum bench` | exposed ms | planned | off by |
|---|--:|--:|--:|
| `-n 2 --values 1.2e9`, PyTorch | 66 | 52 | **-23%** |
| `-n 64 --rate 100mbit --values 12e6`, PyTorch | 79 | 53 | **-32%** |
| `-n 16 --rate 1gbit --values 120e6 --forward 1.25 --backward 0.25` | 319 | 283 | -12% |
| `-n 256 --rate 100mbit --values 12e6` | 1,134 | 1,014 | -13% |
| `-n 6 --rate 2500mbit --values 200e6 --threads 3` | 317 | 345 | +9% |

**So the aim is missed in both rows with PyTorch**, by 14 and 26 ms of exposed time. A tensor's pause is one constant, and is probably longer on a busier machine.
The plan has no term for a single worker's device, so it gives `--device simulated` the same 52 ms, where an earlier build exposed 181. The row with `--threads 2` was not run again.

## Two more causes

[Traces of the first two rows](the-tail-of-a-healthy-step.md) showed what was missing, so those two now count as fitted.

- **A tensor's pause is CPU time**, and so grows with the slowness.
- **Nothing stood for the time after the last chunk.** The vote, the commit and the return to the script took 5.5 ms for 363 tensors in PyTorch, which is 15 µs each. NumPy's 4 µs is a rougher estimate.
  All workers do that at once, so those that share a core take turns.

The slowness measured 0.87 on 16 cores and 1.22 on 32. The runs are from the same hour, but only the third row's are from the same machine.

| row | exposed ms | planned | off by |
|---|--:|--:|--:|
| 2 workers, one traced run | 57 | 50 | -12% |
| 64 workers, one traced run | 80 | 76 | -5% |
| 16 workers, the median of three | 307 | 261 | -15% |
| 256 workers, one traced run on a busy host | 1,401 | 994 | **-29%** |

Against the earlier medians of 66 and 1,134, the first and last rows are off by -25% and -12%.
