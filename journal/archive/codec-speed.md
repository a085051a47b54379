# The codec's speed: five memcpys on AVX-512 and seven on AVX2, where the aim was 3.5

    cargo run --release -p ringsum-codec --example speed -- values=3e8 threads=4

([Later work](halving-a-step.md) has newer figures.) That command
encodes the values with one child, as on a ring, decodes them and commits. Below is the range of
three alternating runs, each a median of five steps, before (`f774aae`) and after (`dd7ab09`)
[fusing the passes](#fusing-the-passes). The Xeon (Emerald Rapids) was shared with other work. The
EPYC (Zen 3, 32 virtual cores, no AVX-512) ran nothing else of ours.

| | values | memcpy, ms | encode, ms | decode, ms | over a memcpy |
|---|---|---|---|---|---|
| Xeon, AVX-512, 4 threads | 3e8 | 36-41 | 136-167 to 148-157 | 46-49 to 43-44 | 5.1-5.5x to **4.9-5.2x** |
| Xeon, AVX2, 4 threads | 3e8 | 34-41 | 304-325 to 186-216 | 90-96 to 51-63 | 9.6-12.0x to **7.0-7.4x** |
| EPYC, 1 thread | 1e8 | 26-35 | 328-368 to 183-199 | 78-113 to 48-55 | 12.9-17.8x to **7.0-9.2x** |
| EPYC, 4 threads | 2e8 | 21-40 | 168-172 to 94-148 | 41-44 to 26-44 | 7.4-10.2x to **4.5-5.7x** |
| EPYC, 16 threads | 4e8 | 58-69 | 158-184 to 94-96 | 40-43 to 32-34 | 3.3-3.4x to **1.9-2.0x** |
| EPYC, 32 threads | 4e8 | 50-54 | 103-104 to 64-65 | 138-152 to 91-109 | 4.8-5.0x to **2.9-3.4x** |

On one thread and on four that is a miss, and arithmetic is the limit. With every core busy, memory
is: encode then moves 74 GB/s on the EPYC, where a memcpy moves 62. Sixteen workers of 120e6 values
that share that machine need about 0.47 s of its memory a step, which is as long as their wire
takes. Decode is slow on 32 threads because only 16 can tally at once in one process.

The portable backend is there for its bits. On x86 it calls a library for each fused multiply-add,
and took some 200 memcpys when last timed. We have not run it on ARM.

## The first version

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
59 ns a block, and buys [a bound on conservation that can be checked](../where-partial-sums-add.md).
Turns cost about 40, and buy [no bias on sparse blocks](../rotation.md). Without both we estimate 3.7x.

### What helped it, and what did not

| change | ns a block |
|---|---|
| kernels over runs of equal blocks, rare cases out of line, a cheaper rotation, sampled tallies (`6cd633a`) | encode and decode: 780 to 610, on a busy machine |
| sums by lane, and roots and divisions started early (`0897acb`) | encode: 355 to 323 |
| no prefetching | encode: 323 to 363 |
| prefetching into the first-level cache, in two bursts (`49d6c24`) | encode: 323 to 317 |
| ordinary stores in place of streaming ones | encode: 323 to 340; decode: 96 to 122 |
| AVX2: one copy of the inverse rotation, since the loop had outgrown the instruction cache (`88b34db`) | encode: 987 to 800; decode: 187 to 228 |
| AVX2: rotating four vectors at a time (`1cf8ecd`) | encode: 800 to 700; decode: 228 to 174 |

## Fusing the passes

On AVX2 a block is twice the size of the register file. Each step of the first version passed over
a whole block, and the compiler copied and spilled it between them. Now the rotation is three passes
over groups that fit, and all other work rides on its first or last pass. The wire format is the
same. Each figure is the least of thousands of runs over 180 blocks in the cache, on the Xeon, in ns
a block: encode with no child, encode with one, and decode.

| change | AVX2 | AVX-512 |
|---|---|---|
| before (`f774aae`) | 440, 592, 168 | 206, 285, 88 |
| fused passes, unpacking in two operations, a checksum in two, constant shuffles | 459, 581, 133 | 294, 376, 90 |
| the width as a type's constant, groups in local variables, one alignment test a block | 317, 439, 129 | 221, 296, 86 |
| running totals pinned in place | 307, 427, 126 | 226, 301, 87 |
| AVX-512 unrolled, so that the block stays in registers (`4cf6d19`), and a lighter build | 309, 434, 126 | 214, 290, 87 |
| the checksum finished in registers (`e1cfef2`) | 309, 431, 127 | 206, 284, 89 |
| clamping before scaling (`dd7ab09`) | 308, 428, 123 | 204, 282, 87 |
| rows of 568 values, not 1,024: before | 469, 624, 205 | 217, 294, 125 |
| and after | 323, 442, 137 | 217, 293, 105 |

- **Fusing alone gained nothing in encode.** One loop stayed rolled, which left the width in memory
  and every shift variable. Then the compiler put off packing until all the levels were known, and
  spilled them. Only the assembly showed either.
- **AVX-512 gained next to nothing.** Its block was already in registers, and it runs near two vector
  operations a cycle. Only less arithmetic would help it.
- **It tripled the debug build**, from 60 s of CPU to 178, since eight widths of every pass are
  inlined. Cutting dead copies before they are inlined, and the variables' debug records, brought
  that to 73 s (`e1cfef2`).
- **Prefetching a line at a time**, between the arithmetic, took encode out of the cache from 351
  and 475 to 344 and 464 on AVX2. We left it out: 2% did not pay for carrying addresses through
  every pass.

Not built: a table lookup for unpacking, since a mask and a subtraction do it at every width;
sampled measures, which cost two operations a vector when exact; and rotating in 16-bit integers,
where by our count the turns and conversions eat most of the gain, and 8-bit hops lose precision. We
did not time the constant shuffles against the general one on their own.
