# A job that uses Muon gets 4 bits

Outside measurements at `3c3dbe4` had Muon on text 1.13% above float32, with no warning, while our
gate knew only AdamW. Muon raises a matrix's weak singular directions to full strength, and at 2 bits
those hold more quantization error than gradient.

Two models are quoted here, both through 32 real members. *Ours* is the benchmark's. *The outside
model* is the one that found the fault: JAX, 2e6 values, GELU, sequences of 32, and here 8e6 words of
PyTorch's source. It is not in this repository. It is twice as sensitive as ours, so it decided.

## Which tensors, and how many bits

Loss above float32's on text, with its standard error:

| Muon's matrices | the rest | compression | ours, 2e6 (6 seeds) | ours, 20e6 (3) | outside (4) |
|---|---|---:|---:|---:|---:|
| 2 | 2 | 14.5x | 0.45 ± 0.02 | 0.88 ± 0.04 | 1.14 ± 0.09 |
| 3 | 3 | 10.0x | 0.21 ± 0.05 | | |
| 4 | 2 | 8.7x | 0.14 ± 0.04 | | 0.59 ± 0.05 |
| 4 | 3 | 8.1x | | | 0.35 ± 0.15 |
| **4** | **4** | 7.6x | 0.13 ± 0.04 | 0.29 ± 0.05 | 0.20 ± 0.04 (8 seeds) |
| 4 | 8 | 6.2x | | | 0.34 ± 0.10 |
| 5 | 2 | 7.2x | | | 0.35 ± 0.09 |
| 5 | 5 | 6.1x | | | 0.13 ± 0.13 |
| 8 | 2 | 4.8x | | | 0.16 ± 0.11 |

We first gave 4 bits to Muon's matrices alone (`8981d18`), and that passed every case of ours. On the
outside model it failed: the embedding and the output, which AdamW updates, add their own loss. In a
large model they are a small part of the bytes, so now the whole job gets 4 bits (`c13d600`). The row
with 8 bits for the rest cannot really be worse, so the truth for our choice is probably nearer 0.3 than
0.2. Feedback of 0.1 or 0.5 was no better (0.46 ± 0.11 and 0.37 ± 0.11).

**The gap grows with the model**, at both widths, and 0.29% at 20e6 is about what a tenth of the steps
are worth at 2e6. Nothing here says that 4 bits are enough at 1e9.

The wrapper knows optimizers by their classes' names, since Muon comes from many packages. Shampoo,
SOAP and the like also get 4 bits, on no evidence but their likeness, and a warning.

## Getting the bits back: noise shaping

`8037881` sums each matrix in the eigenbasis of its past sums' rows and columns, around the real
library, so that the codec's scales follow the gradient's own directions. **It works:** 0.13 ± 0.03 at
2 bits and 14.5x on our model of 2e6, level with 4 bits. We removed it all the same.

| at width 1,280 | |
|---|---|
| the two matrix products, there and back, in OpenBLAS on one EPYC core | 136 ns a value, where the codec takes 1.2 |
| for 1.2e9 values | 160 core-seconds a step, to save half a second on the wire |
| the bases | 3.8 floats for each parameter, and as many again for the covariances |
| bytes on the wire | none, but a joiner must copy all that state |

On a GPU the products are cheap. But the one after the sum would then have to give the same bits on
every device, as would the eigenvectors, and no vendor's library promises that. The residual must also
be turned whenever the basis moves, which the trial does not do, and conservation would then hold for
a matrix's norm and no longer for each value. It is the way to 14x, and needs kernels of our own.

## The short test

At 60 steps the loss still falls steeply, and gaps are several times larger: about 2.8% at 2 bits, and
1.2% or less at 4. `make test` holds both against 2%, with the wrapper's own constant.
