# Error that harms less

[Reaching 16x](reaching-16x.md) doubled one step's error. SGD with a large batch failed the gate at 0.42%, and the recognizer lost 3.9%.

## Less error would not have been enough

`bits=2` has under half the default's error, and still lost 0.30% and 3.0%. No use of 16x's bytes comes near it. We searched all widths for each hop and
the result, in a model with 256 workers whose sum has 1.5 times the energy of independent gradients. Real ones gave 1.1 to 5.

| one step's error | at the default's bytes | with all the slack spent, 16.0x before framing's 1% |
|---|--:|--:|
| whole bits, as built | 0.62 | 0.56 |
| three levels too, at 26 bits for 16 values | 0.55 | 0.50 |
| whole bits, and stars in place of the innermost rings | 0.56 | 0.51 |
| three levels, and stars at every level | 0.48 | 0.44 |

The three-level optimum narrows the *result*, which is wrong when workers agree. Stars [were slower](closing-the-accuracy-gap.md), and [a trellis](fewer-bits.md)
costs 70% more time. Successive sums correlate by 0.25 at most, so predicting them saves 6%. Whitening a matrix's rows with their full covariance would leave
0.3 to 0.6 of the error in most tensors, but needs a matrix product at every hop. We built none of these, and did not try shared dither.

## Shrink the sum, and pay the rest slowly

An unbiased result has `1 + e` times the sum's energy, so Adam's steps are short. We had said that the codec cannot help that, since Adam ignores a scale.
But it does not ignore a *filter*. If a step delivers 0.8 of its sum and the rest comes later, the energy is float32's while a lasting gradient still arrives whole.

The least-error scale does that too, and trains badly. Our reading is that its remainder comes within five steps. A remainder of `1 - c` over `T` steps takes
`(1 - c) / cT` from momentum's damping of 0.1: most of it at `T = 5`, and a twentieth at 50. Noise, though, must go back fast. So the two need separate accounts.

Percent above float32, on seeds 1 to 12 (3 for speech, 8 for text), through 8 members, or 64 for SGD. Standard errors are about 0.07, and 0.6 for the recognizer.

| | speech | speech, 24x | text | text, 24x | SGD, large batch | recognizer |
|---|--:|--:|--:|--:|--:|--:|
| before | 0.13 | 0.46 | -0.10 | 0.28 | | |
| feedback of 0.4 (0.5 for speech) | | 0.46 | | | 0.16 | |
| one account: the owner shrinks, and feeds back 0.05 (0.02 at 24x) | -0.01 | 0.79 ± 0.16 | | | | |
| two accounts, from the first step | -0.18 | -0.17 | **0.47** | **1.64** | **1.35** | 0.6 |
| that, and a large holdback empties faster | | | 0.24 | | | |
| that, from step 101 | -0.15 | -0.03 | -0.02 | 0.12 | 0.25 | -0.1 |
| **that, and feedback of 0.4** | -0.19 | -0.13 | -0.05 | -0.09 | 0.10 | -0.1 |

Speech alone would have had us ship the fourth row. On text, filtering float32's own sums from step 1 to 150 cost 2.3%, and from 150 on nothing: the first gradients are ten times the
later ones and all alike, so their holdback swamped the next hundred steps. Hence the wait, which was chosen on that one model. Feedback stays at 0.2 until then, so a job's first
100 steps are much as they were.

The holdback is only a label on part of the owner's residual. It is in no file, message or vote, and a new ring forgot it, so conservation and recovery needed no change. [A ring of the same members now keeps it](archive/bugs/a-new-ring-forgot-the-holdback.md).

## It offsets the harm more than it removes it

The same filter on float32's sums, from step 101, *gains* 0.29% ± 0.03 on speech, 0.13% ± 0.09 on text and 2.6% ± 0.4 on the recognizer. It acts as a higher rate for lasting gradients only.
So gaps below zero do not mean that compression is free: against a float32 job with that filter, most of the old gap is still there.

## Spikes

A release hides part of a fall from the watch on spikes. At 1 bit we first shrank by 0.55, which is what the error there calls for, and a decaying spike then left up to 3.8 times the usual error.
So no width shrinks below 0.79, and flushes start at 7 times a step's noise and not 8. Over 150 spikes at each of 1 and 2 bits, that left no bad or late step, but its neighbours in the
sweep left up to three late flushes. [The limit is still a cliff](archive/after-a-spike.md#what-is-left). After the runs above, a release was also capped at its input's energy: it had made a 32-fold fall flush at 32 bits, not 8.

## On fresh seeds

SGD with the large batch went from 0.42% to 0.15%, speech at 24x from 0.69% to 0.16%, and the recognizer from 3.9% to 1.0% ± 0.4: [the tables](../docs/accuracy.md). Two things went wrong.

- **Lion went from 0.17% to 0.81% on text.** Its momentum of 0.99 has a tenth of the damping to lose, and it has no second moment to gain from. The wrappers now turn the holdback off for it, which gave 0.13% on the
  same seeds. Other long momenta are unmeasured.
- **It costs small rings 10 to 30% more CPU**, where the aim was a few percent. The owner's pass reads and writes two more buffers, with no prefetching, alignment or streaming stores. [Most of that is now gone](#its-cost-in-time).

## Its cost in time

2c0c089 changes no bit. The two buffers are now one aligned mapping each, in huge pages, and are prefetched and streamed. The two energies are taken in the same pass,
and the usual release rate is a branch, which waits for no division or root. `speed values=6e7 owned=1` on one thread of an EPYC, medians of seven runs, in ns a value:

| encode | no holdback | before | after |
|---|--:|--:|--:|
| AVX-512 | 0.60 | 1.25 | **0.80** |
| AVX2 | 1.05 | 1.63 | **1.23** |

Through `ringsum bench`, with 4e8 values among the workers and a backward pass, a step with the holdback takes **12%, 6% and 3%** more CPU than one without, at 2, 4 and 8 workers.
Those are four pairs of runs each, on 8 cores. It had been 30, 20 and 10% on another machine. The aim was nothing, and what is left is memory: an owner moves 20 bytes
a value in place of 12. With eight threads filling the memory's bandwidth, encoding 4e8 values fell only from 0.21 s to 0.18, against 0.11 with no holdback.

| also tried, as variants in one build | encode | |
|---|---|---|
| ordinary stores | 0.24 s against 0.18, on eight threads | worse |
| one buffer, changed in place | 0.19 s against 0.18; on one thread up to a fifth faster | an abort could not be undone |
| prefetching 2, 3 or 4 blocks ahead, or into the second-level cache | within 3% | 3 blocks |
| prefetching some lines only, or none | about twice the time on the EPYC, and up to a third more on a Xeon | worse |

A holdback in bfloat16 would halve the extra bytes. It changes the bits and so needs the accuracy gate, and we did not build it.
Nothing here made a hop without a holdback faster.
