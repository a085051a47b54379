# A rotation that is fast, and unbiased on sparse blocks too

The unbiased scale is only unbiased if the rotated block looks Gaussian. Random signs and one
Hadamard transform do that for dense blocks. But they turn the block `(1, 0.1, 0, ...)` into the four
values ±1.1 and ±0.9 whatever the signs are, so it is rounded the same way every time. Gradients have
such blocks: one busy unit, one outlier. Feedback repairs the total, but late, which is what the
unbiased scale is there to avoid.

Below, *bias* is the distance from a block to the mean of many roundings of it, over its norm, with
chance subtracted. A *pair* is the block `(1, ε)`, at the worst of several positions.

## Making it cheap

A block is 16 vectors of 16 lanes. A Hadamard stage between vectors takes 16 operations, and one
within them 32, so the usual transform takes 192. Instead we transform down the lanes, *deal* each
lane's values out to all lanes with one shuffle a vector, and transform down the lanes again. That is
also a 256-point Hadamard matrix, in 143 operations.

## Making it Gaussian

A NumPy model at 2 bits, with 1,000 to 1,500 rotations a case. A *turn* maps `(a, b)` to
`(a + t b, t a - b)` with `t` near ±0.7, and costs the same as a Hadamard stage.

| after the random signs | operations | pair, ε = 0.02 | pair, ε = 0.1 | one peak in 10% noise |
|---|---|---|---|---|
| one Hadamard transform | 143 | 0.475 | 0.381 | 0.293 |
| then random angles and three more stages (`db01c5a`) | 223 | 0.011 | 0.048 | 0.017 |
| two Hadamard transforms | 301 | 0.028 | 0.003 | 0.004 |
| one, a deal, three plain stages with random signs | 206 | 0.106 | 0.026 | 0.031 |
| one, a deal, two turns | 190 | 0.020 | 0.049 | 0.046 |
| **one, a deal, three turns** | **206** | **0.007** | **0.003** | **0.000** |
| one, a deal, four turns | 222 | 0.000 | 0.004 | 0.003 |

Three turns do the work of a second transform for two fifths of its cost. Plain stages do not, since
sums of ±1 fall on a lattice that has points right on the grid's thresholds. Turns cost about a tenth
of the codec's time, and `turns=off` removes them.

## Two wrong guesses

**That mixing within lanes was enough.** The first version went in on the strength of an argument
about one-hot blocks. Pairs showed it wrong: bias 0.16 at ε = 0.6, and 0.60 at 1 bit, which means
that the smaller value was never sent at all. Two values that start in one lane stay proportional in
every lane, and nothing done down the lanes can part them. Hence the second deal (`6cd633a`).

**That the model was the code.** The model had its random signs inside the first four stages. Moving
them in front (`f2eda6b`) looked equivalent and was simpler, and the new test of bias then failed,
on dense blocks too. We blamed the small table of signs, and enlarged it, which cured only constant
blocks. The cause was that everything after the signs was now linear over GF(2), so that 31 of each
value's 255 partners stayed proportional to it. Dealing in a scrambled order is free. We searched
2,500 orders for the least correlation between any two values within a group of turns: the worst
pair's mean square fell from 1 to 0.23, where independent signs would give 0.125.

The real codec, at 2 bits (and at 1), over 38,400 roundings:

| | dense | constant | pair, ε = 0.1 | pair, ε = 0.5 |
|---|---|---|---|---|
| plain order (`75b1f99`) | 0.008 (0.018) | 0.004 (0.008) | 0.038 (0.100) | 0.102 (0.500) |
| more signs | 0.007 (0.016) | 0.000 (0.001) | 0.037 (0.100) | 0.102 (0.500) |
| **and scrambled (`5d0779c`)** | 0.001 (0.003) | 0.001 (0.001) | 0.004 (0.010) | 0.010 (0.029) |

So the codec is unbiased to a thousandth on dense blocks, and to about a hundredth on the hardest
that we know. The residual carries the rest.

## Short blocks

Padding every tail to 256 values would cost a 64-value bias vector 66 bytes. Tails are padded to 64,
128 or 256 instead (18, 34 or 66 bytes at 2 bits), and the short ones are rotated twice, which leaves
them no more biased than a full block. Up to 8 values go as float32.
