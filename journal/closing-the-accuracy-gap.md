# Closing the accuracy gap

The simulation done before the code left `nested` about 0.3% above float32's loss, against a gate of
0.4% and an aim of 0.1%. One seed's gap varies by about 0.1%, so three seeds cannot rank ideas that
are worth 0.05%. We wanted hundreds of runs.

That decided the benchmark's form. The model is NumPy with a hand-written backward pass, which gives
256 workers' gradients in one pass, and a float32 run takes 60 to 90 seconds of one core. It needs
nothing installed, so it ran on dozens of machines at once. Seeds below 100 were for tuning.

## What we tried

The library did not exist yet, so these are from a throwaway C model of the codec under the same
training loop. Loss above float32's, with `direct` and a feedback of 0.1 unless noted. Eight seeds:
about ±0.04 on speech, and ±0.06 on text.

| change | speech | text | verdict |
|---|---:|---:|---|
| none | 0.22% | 0.11% | |
| feedback 0.03 | 0.35% | 0.23% | |
| **feedback 0.2** | 0.15% | 0.08% | taken |
| feedback 0.4 | 0.17% | 0.02% | no better, and noisier |
| no row or column scales | 0.35% | 0.14% | they stay |
| columns only | 0.27% | 0.07% | |
| rows only | 0.34% | 0.25% | |
| a scale for each value | 0.21% | -0.01% | not worth a model's size in state |
| the square root of the scales | 0.30% | 0.13% | |
| scales that follow five times faster | 0.19% | 0.09% | no gain on 16 seeds |
| blocks of 64, each within a row | 0.23% | 0.11% | more headers, for nothing |
| the owner subtracts a running mean of past sums | 0.19% | 0.10% | no gain on 16 seeds |
| biases and gains at 8 bits | 0.18% | 0.12% | within the noise |
| input layers and embeddings at 8 bits | 0.20% | 0.01% | far too many bytes |
| 4 bits on the way in | 0.16% | -0.03% | half as many bytes again |
| 4 bits in the result | 0.12% | 0.03% | the same |

We expected a few sensitive tensors to hold most of the gap. They do not: with every bias, gain,
position and input weight at 8 bits, speech moved from 0.17% to 0.13% (16 seeds), and that is 13%
more bytes. So no tensor gets extra bits. Raising the scales to a power of 1.3 diverged.

The last two rows say what a better quantizer could give. Removing nearly all of either half of the
noise only just reaches the aim, and a trellis or lattice code would remove a fraction of that, in a
codec that is already over its time budget. We did not build one.

A feedback of 0.2 takes `direct`'s one-step error from 0.31 to 0.33, close to its limit of 0.35.
Later, in the real library and with `nested`, 0.1, 0.2 and 0.4 gave 0.22%, 0.19% and 0.24% on speech
(±0.03), so the gain is smaller than the model promised.

## The shape of a small ring

What is left follows the size of the noise, and the schedule can lower that for free. Round a ring of
4, the hops carry 1, 2 and 3 workers' gradients, and each is rounded: 6 units of noise. If sums take
the shorter way, they carry 1, 1 and 2. If they go straight to the owner, 1, 1 and 1.

The real library at 256 workers, on 8 to 16 tuning seeds (±0.02 to 0.06). Error is from
the plan's model. Compression, and time over the wire floor, are for 12e6 values and 64 workers at 100 Mbit/s behind 4:1
uplinks with FIFO queues, on one 8-core virtual machine, median of three.

| inside a ring of 4 | bits by level | error | speech | text | compression at 64 | time |
|---|---|---:|---:|---:|---:|---:|
| one way | 2, 3, 4, 6 | 0.50 | 0.30% | 0.13% | 14.43x | 1.31 |
| **both ways** (`a3f0b07`) | 2, 3, 4, 6 | 0.36 | 0.23% | 0.12% | 14.43x | 1.26 |
| straight to the owner | 2, 3, 4, 6 | 0.30 | 0.20% | 0.07% | 14.43x | 1.31 |
| both ways | 2, 2, 3, 5 | | 0.32% | 0.22% | 15.25x | 1.19 |
| straight to the owner | 2, 2, 3, 5 | | 0.29% | 0.16% | 15.25x | 1.24 |
| `direct` | 2, 4 | 0.29 | 0.17% | 0.09% | 15.08x | 1.33 |

Both ways keeps every message between neighbours, and takes 20 hops in a row where one way took 24.
At 256 workers on the same small machine it was 2 to 3% slower than one way (single runs). It doubles
a member's sockets, to 16, and the worst imbalance in the plan's tests rose from 1.08 to 1.11.

Fewer bits would reach 15x and save 5% of the time. We turned that down: at 0.32%, the mean of three
seeds is too close to the gate, and accuracy is the promise that a user cannot easily check.

## Smaller rings, and the flat one

Six tuning seeds, at smaller batches and rates, with `nested` still going one way:

| speech, text | 16 workers | 64 workers | 256 workers (one seed) |
|---|---|---|---|
| `nested` | 0.26%, 0.04% | 0.19%, 0.22% | |
| `direct` | 0.18%, -0.03% | 0.14%, 0.05% | |
| `flat` | 0.55%, 0.65% | 5.3%, 4.6% | 14.1%, 11.1% |
| `flat`, least-error scale | 1.45%, 3.0% | 4.1%, 6.4% | 8.6%, 11.5% |

We meant to give a long flat ring the least-error scale by default, as its one-step error at 64
workers is 0.8 and not 7. It trains no better there, and worse at 16. So `flat` keeps the same codec
as the others, and gives a warning.

## Reporting the worst tensors

At first a member estimated a tensor's error as its own times the number of members. But the owner of
a stripe makes half its error, and on 256 workers an owner reported 16 for a true 0.3. Adding up
every tensor in the votes would put kilobytes on the commit's path. So eight tensors are added up each
step, in turn: exact, 64 bytes, and a little stale.
