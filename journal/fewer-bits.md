# Fewer bits are not free

The defaults gave 14.2x at 256 workers, and the aim was 16x, which [came later](reaching-16x.md). We tried three ways there, with AdamW and
through the real library. Gaps are percent above float32's loss, on speech and on text; standard errors
are 0.05 or less unless given. Unless a row says otherwise it is 2e6 values, 32 workers and six seeds.

## `direct`

| | compression | speech | text |
|---|---:|---:|---:|
| `nested`, 256 workers, 0.1e6 and 0.2e6 values, ten seeds | 14.2x | 0.21 | 0.06 |
| `direct`, the same | 14.6x | 0.14 | -0.04 |

It costs no CPU, and is better in both. Up to 16 members it sends the same bytes as `nested` with three
quarters of the error, and the outside measurements found it as fast, so `auto` now takes it there.
Above that it needs four times the sockets, and [was slower](closing-the-accuracy-gap.md) behind
oversubscribed uplinks, so it stays a choice.

## A trellis quantizer

`22e73de` adds one of four states, at 1 and 2 bits, and the next commit but one removes it. Each of a
block's 16 lanes is its own trellis, so that the search is plain vector code. Seconds are for 2e8 values
with one child, on one core of an EPYC virtual machine, three runs each in turn.

| | error of one quantization | encode | speech | text |
|---|---:|---:|---:|---:|
| 2 bits | 0.133 | 0.16 to 0.22 s | 0.23 | 0.14 |
| with the trellis | 0.111 | 0.29 to 0.34 s | 0.24 | 0.15 |
| 1 bit, `direct` | 0.566 | 0.19 to 0.20 s | 0.70 | 0.59 |
| with the trellis | 0.514 | 0.25 s | 0.65 | 0.50 |

We expected 27% less error at 2 bits, and got 16%: a trellis of 16 steps has little room to look ahead,
and in NumPy eight states did no better. That is an eighth of a bit, for 70% more time to encode, and
training cannot see it. The same runs timed the codec before and after its watch on spikes: 0.17 to 0.19 s,
and 0.18 to 0.22 s.

## Widths between 1 and 2

`tensor_bits` gives any mean width, at no cost in CPU. What matters is which tensors go short.

| at 1 bit, the rest at 2 | compression | speech | text |
|---|---:|---:|---:|
| nothing | 14.5x | 0.23 | 0.14 |
| the MLP's first matrix | 17.0x, 16.4x | 0.49 | 0.27 |
| the MLP's second | 17.0x, 16.4x | 0.51 | 0.32 |
| **attention's queries, keys and values** | 16.3x, 15.9x | 0.14 | 0.11 |
| that, at 20e6 values, three seeds | 16.3x | | 0.17 ± 0.11 |

So 16x is free on these models. It is not the default: the wrapper would have to guess tensors from their
names, and our sequences are 16 long, so attention may matter far less here than in a real model.

| `direct`, 1 bit | compression | speech | text |
|---|---:|---:|---:|
| everything | 29.1x, 29.0x | 0.70 | 0.59 |
| feedback 0.1 | 29.1x, 28.9x | 0.70 | 0.62 |
| biases, gains, positions and the input layer at 4 bits | 28.1x, 28.6x | 0.48 | 0.55 |
| that, and attention's output at 2 | 26.3x, 27.1x | 0.62 | 0.52 |
| that, and instead the first layer's second MLP matrix at 2 | 24.7x, 25.7x | 0.42 | 0.49 |
| that, and instead the last layer's | 24.7x, 25.7x | 0.23 | 0.41 |
| **that, and instead the output layer at 2** | 27.1x, 25.7x | 0.38 | 0.35 |

The last row was picked from these on the same seeds, so it flatters a little. At 20e6 values it gave 0.46 ± 0.06, at 28.1x.
More bits for one tensor
can make things worse. Our reading is that error inflates Adam's second moment, so a tensor's width also
sets its learning rate against the others'.
