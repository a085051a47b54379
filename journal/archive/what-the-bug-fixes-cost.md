# What the bug fixes cost

This compares a healthy step of release 0.2.0 (a7a2fd91) with one of 0e664b76, which has 112 more commits of fixes. Three costs show:

- **The codec takes 2 to 7% longer.** Encoding accounts for it.
- **A round of `Job` takes 0.2 ms more CPU time at 256 workers**, and 0.6 ms more at 1,000.
- **A step of 1,024 values sends 8% more bytes.** With 16e6 values that is 0.002%.

Whole steps show no change, but their runs differ so much that a cost of a fifth could hide among them.

## Method

On 2027-01-09, on a virtual machine with 32 cores of an AMD EPYC and 128 GiB, with AVX2, Python 3.11.7 and PyTorch 2.16.0. It ran nothing else, but its host had other tenants.
The two commits took turns, the release first, for four runs each. No run is left out. Each figure is the median of the four, with their range.

In a checkout of each commit:

    make build
    .venv/bin/pip install torch safetensors tensorboard tqdm
    cargo build --release -p ringsum-codec --example speed
    export PATH=$PWD/.venv/bin:$PATH OMP_NUM_THREADS=1

One run is:

    for options in "" columns=300 "owned=1 delivers=true"; do
        target/release/examples/speed values=2e8 threads=1 $options
    done
    python -c "
    from benchmarks.job import MODELS, time_steps
    for size in MODELS:
        for way in 'DataParallel', 'Job':
            print(size, way, time_steps(way, size))"
    ringsum bench --json -n 16 --values 1024 --mix one --steps 1000
    ringsum bench --json -n 16 --values 16e6 --warmup 20 --steps 20
    python -m benchmarks.bookkeeping 1 256 1000

## The codec

| core-ns a value, on one thread | a7a2fd91 | 0e664b76 | change |
|---|--:|--:|--:|
| Encode plus decode | 2.32 (2.32 to 2.43) | 2.48 (2.44 to 2.60) | **+7%** |
| ... encode | 1.81 (1.80 to 1.90) | 1.96 (1.92 to 2.07) | +8% |
| ... decode | 0.52 (0.51 to 0.54) | 0.52 (0.52 to 0.53) | +1% |
| Both, with `columns=300` | 2.81 (2.72 to 2.83) | 2.88 (2.80 to 3.25) | +2% |
| Both, with `owned=1 delivers=true` | 3.07 (3.00 to 3.20) | 3.20 (3.17 to 4.27) | +4% |
| A memcpy, beside the first row | 0.24 (0.23 to 0.27) | 0.26 (0.25 to 0.27) | +9% |

Only in the first two rows do the ranges lie apart. The memcpy, whose code is the same, was slower too, so some of the change may be the machine's.
Scaled to 1.2e9 values, the first row's change is 0.19 core-seconds a step.

## Whole steps

All are on loopback. `Job` and `DataParallel` have 2 workers, and `join` has 16. `ringsum bench` found no wrong answer.

| ms a step | a7a2fd91 | 0e664b76 |
|---|--:|--:|
| `Job`, small | 5.7 (5.1 to 5.9) | 5.0 (4.3 to 6.6) |
| `Job`, deep | 68 (65 to 109) | 66 (62 to 96) |
| `Job`, large | 262 (195 to 362) | 204 (189 to 273) |
| `DataParallel`, small | 4.4 (3.3 to 5.0) | 4.0 (3.0 to 6.0) |
| `DataParallel`, deep | 84 (71 to 91) | 90 (67 to 93) |
| `DataParallel`, large | 263 (222 to 292) | 262 (228 to 268) |
| `join`, 1,024 values | 3.1 (2.9 to 3.4) | 3.0 (2.5 to 3.3) |
| `join`, 16e6 values | 87 (77 to 99) | 82 (74 to 87) |
| ... a worker's CPU time | 123 (120 to 130) | 127 (117 to 137) |

The lower medians are no gain. In two of the release's runs the virtual cores waited 17 and 33 s in all for the host's, against at most 5 s in the other six.

## Bytes

| compression, with 16 workers | a7a2fd91 | 0e664b76 |
|---|--:|--:|
| 16e6 values | 19.7226 (19.7225 to 19.7227) | 19.7222 (19.7221 to 19.7223) |
| 1,024 values | 7.82 (7.82 to 7.83) | **7.27** (7.26 to 7.27) |

Those gradients are steady. Steps that differ much in size now send up to twice their former bytes: see [widening](widening.md).

## A round of `Job`

| ms of CPU time | a7a2fd91 | 0e664b76 | change |
|---|--:|--:|--:|
| 1 worker, `Batches` | 0.41 (0.36 to 0.43) | 0.46 (0.40 to 0.58) | +12% |
| 256 workers, `Batches` | 0.87 (0.76 to 1.11) | 1.10 (0.90 to 1.23) | +27% |
| 256 workers, a stream | 0.84 (0.73 to 0.93) | 1.08 (0.88 to 1.24) | +28% |
| 256 workers, a mix | 1.01 (0.78 to 1.04) | 1.16 (1.08 to 1.27) | +15% |
| 1,000 workers, `Batches` | 1.43 (1.29 to 1.96) | 2.06 (1.84 to 2.63) | **+45%** |
| 1,000 workers, a stream | 1.41 (1.26 to 1.87) | 1.94 (1.84 to 2.10) | +38% |
| 1,000 workers, a mix | 1.55 (1.41 to 2.07) | 2.13 (2.00 to 2.28) | +37% |

## Not measured

Each fix by itself, shaped links, 1.2e9 values, replicas, the DDP hook, several summed passes, the frameworks, saves, and a GPU.

## Again, at fd014d8a

After the fixes to the launcher, the ring, slow swings and `Job`'s loads, by the same method on the same kind of machine, with three runs each.

| | a7a2fd91 | fd014d8a |
|---|--:|--:|
| Encode, core-ns a value | 1.82 (1.81 to 1.90) | **2.19** (1.93 to 2.22) |
| ... with `columns=300` | 2.01 (2.01 to 2.14) | **2.31** (2.24 to 2.41) |
| Decode | 0.52 (0.51 to 0.53) | 0.59 (0.51 to 0.61) |
| `Job`, small, ms a step | 4.3 (4.0 to 6.2) | 5.2 (4.8 to 6.6) |
| `Job`, deep | 72 (68 to 73) | 76 (66 to 89) |
| `DataParallel`, small | 3.8 (3.3 to 5.6) | 4.0 (3.9 to 4.3) |
| `DataParallel`, deep | 63 (63 to 84) | 70 (65 to 123) |
| `join`, 16e6 values | 84 (75 to 93) | 79 (72 to 84) |
| ... its compression | 19.72 | 19.72 |
| A round of `Job` on 256 workers with `Batches`, ms of CPU time | 0.93 (0.48 to 0.94) | 1.24 (0.89 to 1.53) |

Only encoding's ranges lie apart. It takes 15 to 20% longer than the release's.

## Again, at 61bf5c02

After the codec's new rule for rises, with three runs each and 1e8 values for the codec. The first run of each commit met a busy host, and the release's was cut off after these figures.

| | a7a2fd91 | 61bf5c02 |
|---|--:|--:|
| Encode, core-ns a value | 1.83 (1.80 to 2.53) | 1.94 (1.91 to 2.53) |
| Decode | 0.51 (0.51 to 0.57) | 0.52 (0.52 to 0.55) |
| `Job`, small, ms a step | 3.9 (3.8 to 17.3) | 3.7 (3.7 to 3.9) |
| `Job`, deep | 58 (55 to 107) | 59 (57 to 60) |
| `DataParallel`, small | 2.9 (2.8 to 3.0) | 3.1 (3.0 to 3.4) |
| `DataParallel`, deep | 64 (63 to 71) | 63 (62 to 63) |

In the two quiet pairs of runs, encoding took 6% longer than the release's.
Against 712eff72, in one seed of small training runs, that rule sends 9% more bytes for tasks in turns, 12% for length buckets and 21% with LayerScale. Seven other kinds of run sent the same.
