# A hop in 16-bit integers

**The problem.** [Two accounts](two-accounts.md) made the codec take 2.4 times the CPU of 366eaa30, and half as much memory again for the accounts. The goal was a whole step at 0.6 of 366eaa30's CPU.
**That is missed.** The codec's time fell by nearly half, but a step still takes 1.46 times the CPU of 366eaa30 on AVX2.

## Results

Three alternating runs on an idle EPYC that has only AVX2. Codec rows are core-ns a value to encode with one child and to decode, from `speed values=5e7`. Figures are medians, with the worst in brackets.

| | 366eaa30 | before, from its own journal | now |
|---|--:|--:|--:|
| 4,096 columns | 2.43 (2.45) | 5.97 | 3.28 (4.15) |
| the same on 16 threads | 3.70 (4.38) | | 5.13 (5.24) |
| 1,800 columns | 2.54 (2.55) | 6.12 | 3.50 (3.53) |
| 9 columns | 4.78 (4.90) | 8.74 | 3.11 (3.18) |
| half pruned | | | 4.14 (4.41) |
| a twentieth pruned | | | 4.78 (5.03) |
| `bits=32`, with its accounts | 1.71 (2.10) | 1.54 | 1.72 (1.87) |
| a worker's CPU in `ringsum bench -n 16 --values 3e7`, ms | 206 (215) | | 301 (304) |
| its memory, bytes a value | 15.3 | | 15.0 |

The next table is from AVX-512, on a machine whose every core was busy. It counts `perf` samples, in single runs that move by a quarter. 366eaa30 took 1.4 to 2.2 beside them.

| change, in turn | dense | the case that it was for |
|---|--:|--:|
| before | 3.9 | |
| the rotation and grid in shorts, `recent` in a byte, staging within the last pass | 2.3 | |
| code of its own for the usual tile | 2.4 | |
| no copies of the accounts, and a message fetched ahead | 2.0 | |
| whole tiles for a matrix of 9 columns | | 3.8 to 1.7 |
| one list of zeros for a tile, in place of one for each row | | 5.0 to 2.6, with a twentieth pruned |

Training is as before. With the same rule and seeds, the gaps to float32 went from -0.02% to -0.04% for length buckets and stayed at -0.16% for SGD's noise floor, on five seeds.
On three they went from 0.09% to 0.06% for spikes, and from 0.15% to 0.08% for speech. Those runs came before the last changes to masks and packing. In 1,000 drawn runs the worst step's error was 1.18.

## The choices

- **The rotation** has two passes over 32 lanes, for three over 16: 12 operations for 16 values, where it took 33. Each round keeps the norm, so the forward one cannot overflow.
  The price is rounding, which by my calculation takes the noise at 8 bits from 0.9e-4 to 1.35e-4, and adds 5% at 6 bits.
- **Lengths that are no multiple of 16 vectors.** Wrapping groups round the end left a lone value 15% more noise at 65 vectors. Spreading the overlaps evenly left 17% at 49. Lengths of 1 to 8 over a multiple now get a third pass.
- **Rounding to shorts was biased** by 3e-4 for a gradient that recurs. The gain now varies at random by 1.5%.
- **`recent` is a float of 8 bits.** An earlier try shared an exponent among 16 values, which harmed the quiet ones.
- **Norms that ride on the last step** would need storage for each tile, and go stale when an heir adds to the residual. Instead one pass measures the accounts and pays at the highest terms, and is repeated if those do not hold.

**Wrong guesses.** I expected scalar overhead to be the cost, but a copy of each pass for the usual tile gained nothing by itself. A tile's scratch did not fit the first cache.
Then a closure that was passed as `FnOnce` through a variable lost its instruction set, and every intrinsic became a call. No test notices that. `nm -C` of the extension shows it, as many symbols of `core_arch::x86`.

## Entropy coding

| bits a value | noise of a fixed grid | of an ideal entropy coder, on Gaussian samples |
|--:|--:|--:|
| 1.6 | 0.235 | 0.184 |
| 2 | 0.135 | 0.098 |

That is a quarter less error, and I did not build it. I estimate that a vector rANS coder adds 15 operations and a gather to each of three passes, on a hop of 110 operations. Messages would also lose their fixed lengths.
[Stars with three-level leaves](stars-and-sites.md) reached the goal for the error without it.

## What is left

[The next attempt](the-codec-against-its-roofline.md) took up the first and third of these.

By my count a hop with one child takes about 110 vector operations for 16 values, as many as 366eaa30's, so tuning alone cannot reach 0.6.

- AVX2 runs each vector as two registers, and spills in the passes that pay and book. Those take a third of its time. Half a row at a time would fit.
- A tile that is even once it is scaled could do with one pass of the rotation, for about a sixth fewer instructions. That changes the bits.
- Stores of sums and accounts still come in bursts, and the residual is read with a stride.
- The accounts take 10 bytes a value, where 366eaa30's took 8. Two versions of a float32 residual leave no room for `recent`.
