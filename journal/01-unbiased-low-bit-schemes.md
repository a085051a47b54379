# How the published low-bit schemes stay unbiased, and what we take from them

Two bits cannot hold a gradient, so every scheme must say where the rest goes. We surveyed some
twenty before writing any code. We read papers only as abstracts and summaries, and code directly
where it was public. Claims marked † are from memory and unchecked.

## Four ways

**Round at random.** QSGD†, TernGrad†, IntSGD† and Global-QSGD round up or down with the odds that
make each value right on average. Nothing is stored. But the grid must reach the block's largest
value, so at 2 bits the noise can exceed the signal.

**Carry the error.** 1-bit SGD, DoubleSqueeze, 1-bit Adam and PowerSGD round to the nearest level,
which is biased, and add what was lost to the next step's gradient. The total over time is right.
But part of every gradient arrives late, and Adam's second moment is not linear in it: 1-bit Adam
has to warm up uncompressed and then freeze that moment. LoCo and ScaleCom smooth the residual. LoCo
also clears it now and then, which gives up the total.

**Rotate, then rescale.** DRIVE and EDEN rotate the vector at random, so that it looks Gaussian
whatever it was. They round to the nearest level, and choose the scale that makes the result's
projection on the original exactly right. What is left points in a random direction, and averages to
zero. The randomness is in the rotation, so the noise is barely above the least possible: 0.135 of
the energy at 2 bits on a uniform grid, against 0.119. QUIC-FL† and THC share one rotation among all
workers.

**Use enough bits not to care.** ZeRO++, SDP4Bit, torchft and PCCL round to 4 or 8 bits with a scale
for each block, and keep no residual.

## Hops

A ring rounds a partial sum again at every hop. CNTK, DeepSpeed and torchft avoid that by sending
each stripe straight to its owner. IntSGD and Global-QSGD share a scale and add integers, which
takes `log2 n` more bits. PCCL and DynamiQ rescale at each hop, at 8 and about 5 bits. We found nobody
who does it at 2 bits round hundreds of workers.

## What we take

| from | what | why |
|---|---|---|
| DRIVE, EDEN | the rotation and the unbiased scale | each step is right on average, so nothing is late |
| 1-bit SGD | a residual at senders and owners | the total is exact, and rarely touched embedding rows need it |
| LoCo, ScaleCom | feeding back only a fraction, but never clearing | the residual holds only noise, which is in no hurry |
| QUIC-FL, THC | one rotation for all workers | a block that passes a worker with nothing to add is rounded to itself |
| QSGD | random rounding, of the scale only | a 15-bit scale would otherwise be a bias of up to 0.8% |
| CNTK, PCCL | few roundings in a row, and the owner's bytes forwarded untouched | less noise, and the same bits everywhere |

The first three decide the accuracy. In a simulation done before the code, 256 workers trained two
small transformers, for speech and for text. Validation loss above float32's:

| schedule | scale | feedback | speech | text |
|---|---|---|---|---|
| flat ring | least-error | all | +12.3% | +15.2% |
| direct | least-error | all | +2.2% | +2.6% |
| direct (one seed) | unbiased | all | +1.1% | +0.6% |
| direct | unbiased | a tenth | +0.7% | +0.2% |

We had guessed that the least-error scale would win, since with full feedback its error in one step
is the smaller: 0.45 against 0.72. It lost. A codec must be judged by training.

We leave the warm-up, since a tenth of the steps uncompressed would cap 16x at 6.4x, and any change
to the optimizer. EDEN's proof needs a truly random rotation, and a fast one is not:
[rotation.md](rotation.md) has what that cost us.
