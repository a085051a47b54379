# The codec's speed: five memcpys, where the aim was 3.5

    cargo run --release -p ringsum-codec --example speed -- threads=4

encodes 1.2e9 values with one child, as on a ring, decodes them and commits. On a Xeon (Emerald
Rapids) that other work kept half busy or more, the range of four runs, each a median of five steps:

| | memcpy | encode | decode | commit | over a memcpy |
|---|---|---|---|---|---|
| AVX-512, 1 thread | 0.41-0.48 s | 1.67-2.03 s | 0.42-0.64 s | 5 ms | 5.0-5.5x |
| AVX-512, 4 threads | 0.11-0.14 s | 0.42-0.62 s | 0.11-0.18 s | 5 ms | 4.9-5.9x |
| AVX2, 4 threads (one run) | 0.13 s | 0.99 s | 0.33 s | 5 ms | 10.4x |

That is a miss. The portable backend is there for its bits: on x86 it calls a library for each fused
multiply-add, and takes some 200 memcpys. We have not run it on ARM.

## Why

The prototype made before the code reached 1.8x, and we expected memory to be the limit. It had one
rotation in encode where we have three, and its memcpy was slower. Our limit is arithmetic: blocks
that are already in the cache take nine tenths of the time of those that are not.

Taking pieces out of encode, one after another, with the data in cache and the core to itself:

| without | ns a block |
|---|---|
| nothing | 280 |
| the energies that decide the feedback | 270 |
| the energy that sets the grid | 263 |
| the overlap that sets the scale | 255 |
| the checksum and the measures | 239 |
| streaming stores | 218 |

Each piece costs about what its count of operations says, so no latency is left to hide. Encode and
decode come to about 1,500 vector operations a block, 900 of them in the four rotations. The core
does at most 5.8 a nanosecond and copies a block in 86 ns, so the floor is 3.0 memcpys.

Two choices account for much of the gap, and we kept both. Decoding a child before adding it costs
59 ns a block, and buys [a bound on conservation that can be checked](where-partial-sums-add.md).
Turns cost about 40, and buy [no bias on sparse blocks](rotation.md). Without both we estimate 3.7x.

## What helped, and what did not

| change | ns a block |
|---|---|
| kernels over runs of equal blocks, rare cases out of line, a cheaper rotation, sampled tallies (`6cd633a`) | encode and decode: 780 to 610, on a busy machine |
| sums by lane, and roots and divisions started early (`0897acb`) | encode: 355 to 323 |
| no prefetching | encode: 323 to 363 |
| prefetching into the first-level cache, in two bursts (`49d6c24`) | encode: 323 to 317 |
| ordinary stores in place of streaming ones | encode: 323 to 340; decode: 96 to 122 |
| AVX2: one copy of the inverse rotation, since the loop had outgrown the instruction cache (`88b34db`) | encode: 987 to 800; decode: 187 to 228 |
| AVX2: rotating four vectors at a time (`1cf8ecd`) | encode: 800 to 700; decode: 228 to 174 |

Untried: on AVX2 a third of encode's instructions outside the inverse rotation are still moves,
because each step passes over the whole block, and fusing those passes should remove many. At up to
4 bits, a table lookup could unpack and scale a vector in two operations instead of four.
