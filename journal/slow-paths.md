# Float32, small tensors and memory

What was tried on the slow paths besides [rows](rows-in-a-frame.md), whose page has the method. The figures are CPU ms a step, beyond the script's own.

| | 366eaa30 | 67329cb1 | DDP, in the same runs |
|---|--:|--:|--:|
| `bits=32`, 3.4e7 values | 466, 513, 504 | 356, 367, 395 | 372 to 474 |
| a dense table with few rows in use | 234, 198, 235 | 105, 150, 144 | 298 to 398 |
| 5,000 small tensors, `DataParallel` | 148, 129, 261 | 153, 144, 112 | 141 to 289 |
| ... `Job` | 18, 47, 97 | 70, 49, 29 | |
| 3.4e7 dense values at 16x, `Job` | 164, 97, 122 | **159, 201, 174** | 313 to 480 |

The two commits also differ by a new codec, so these rows do not isolate our changes. The last is worse. Six cases at once compete for memory, which costs DDP more than us: the old `bits=32` was 1.3 times DDP here, and 1.7 by itself on a Xeon.

## Float32

`perf` gave half of the ring's time to Linux, much of it in wake-ups. The machine was very busy, so the measure is all of the ring's samples over those in AES. Each is one run, at babfacac, which has a variable for each trial.

| | samples over AES's | |
|---|--:|---|
| before | 6.85 | |
| chunks of 256 KiB | 6.08 | kept, at `bits=32` only |
| batches, TLS's buffer and the read buffer at 256 KiB | 6.24 | in part |
| both, with 512 KiB for TLS | 5.85 | |

A chunk of 64 KiB with its header was just over the buffers on both sides, and so took two system calls each way. TLS may now hold 272 KiB, which it takes only as needed, and the read buffer is 68 KiB. That mix was not timed by itself.
Larger batches would hold votes up on a slow link. A larger read buffer would be taken by each of a coordinator's thousand connections.

A record layer of our own would save two of rustls's four copies. From the profile that is about 7% at `bits=32` and 3% at 16x, which does not pay for owning cryptography. It was not built.

## Copies, allocations and the protocol

At 16x, Rust outside the codec and libc took 0.16 of the codec's samples, and Linux 0.19. `memmove` is 0.03, the digest 0.005, and no other function outside Linux is above that. The rest is a little for each chunk in some fifty places.
So there is no copy whose removal would bring 0.57 ns near 0.02. **That goal is missed**, and only fewer chunks would approach it.

## Small tensors

The rows above are too noisy to judge, since Python's full collections fall into some runs and not others. With collection off, one worker's median step took these milliseconds beyond the script's:

| | DDP | `DataParallel` |
|---|--:|--:|
| the caller's thread | 45 | 97 |
| ... hooks and lending | | about 40 |
| ... keeping each `.grad` the same tensor | | 24 |
| ... looking at `.grad` before a pass adds to it | | 8 |
| ... finding buffers, making aliases, listing averages | | 19 |
| other threads | 1 | 49 |

That is 3.2 times DDP, where **the goal is 1.5**. Half of the other threads' time is the codec's fixed cost for a tile, and a quarter is Linux's. A bucket now wakes the network's thread once, which was not timed by itself.
The caller's part is some twenty calls into PyTorch for each tensor, at 0.2 to 1.4 µs each. DDP makes them in C++. Moving our loops to Rust would keep the calls.

`holds_any` now looks at a large gradient in growing runs of rows, and no longer scans a whole table whose first row is zero. That should be most of the dense table's gain.

## Peak memory

**It was not halved, and nothing was changed**, but that sparse tables lost their residual and dense buffers. In bytes a value, one of four workers with AdamW held 30 while training, of which 12 are the script's own. An owed round took that to 39, and the save after it to 47.

Two accounts in two versions (12), the averages (4), an owed sum (4) and its frames (5) come to 25 of the 33 that 7e9 values were sized at, before any fault. Half needs smaller accounts, and an owed sum that is decoded into its own frames.
The rest is history and skipped steps, 12 in all, and to shrink those trades memory for evictions.
