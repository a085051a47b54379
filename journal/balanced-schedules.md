# One construction for three schedules, balanced for any number of members

A step lasts as long as its busiest link. 4x4x4x4 and 16x16 are easy to balance, but a job has 255
members as soon as one dies, and real racks hold 16 to 48.

Every figure here is counted from the routes that `crates/plan` returns, at 2 bits, with a 16-bit
scale for 256 values and 35 bytes of framing a message. None is a timing. *Load* is the most bytes
that any member sends or receives, over the mean. *Error* comes from a model laid over the routes:
independent Gaussian gradients, the unbiased scale, no feedback. The counting is in
`crates/plan/tests/plan/budgets.rs`; `cargo test -p ringsum-plan budgets -- --nocapture` prints a sample.

## The construction

A grid needs a member count that factors, so members form a tree of groups instead, with each rack a
subtree. For each chunk, every group picks one of its parts. If picks are even, a member of a group
of k passes on (k-1)/k of what it holds and keeps 1/k for the level above. That sums to the same
load in a tree of any shape, so all that is left is to make a few hundred picks even.

## Making picks even

Load at 12e6 values. "Worst" is over every 23rd member count from 2 to 1,000, on uneven racks.

| picks | nested, 16 racks of 16 | nested, worst | direct, 16 racks of 16 | direct, worst |
|---|---|---|---|---|
| a hash of chunk and level | 1.139 | 1.143 | 1.335 | 1.519 |
| digits of the chunk's number, skewed, no jitter | not run | 1.229 | not run | 1.550 |
| digits with jitter, no skew | not run | 1.106 | not run | 1.322 |
| both, added up (`17b9793`) | 1.020 | 1.059 | 1.000 | 1.204 |
| both, the skew in whole digits | 1.000 | 1.082 | 1.000 | 1.206 |
| **both, the jitter never carrying into the digit** | **1.000** | **1.066** | **1.000** | **1.206** |

The jitter shares out digits in a group that is smaller than its level's largest. The skew matters
when a step has fewer chunks than there are combinations of digits. The first version was meant to
be exact on equal racks and was not: a carry from the jitter moved whole chunks between members.

## What came out

| members | values | schedule | compression | load | sockets | hops in a row | error |
|---|---|---|---|---|---|---|---|
| 16 | 16e6 | nested | 15.48x | 1.000 | 4 | 12 | 0.69 |
| | | direct | 15.48x | 1.000 | 30 | 16 | 0.28 |
| 256, racks of 16 | 12e6 | nested | 14.33x | 1.000 | 8 | 24 | 0.50 |
| | | direct | 15.04x | 1.000 | 60 | 32 | 0.29 |
| 255, one rack of 15 | 12e6 | nested | 14.33x | 1.039 | 14 | 24 | 0.50 |
| | | direct | 15.04x | 1.077 | 76 | 32 | 0.29 |
| 256, uneven racks | 1.2e9 | nested | 14.42x | 1.024 | 32 | 26 | 0.52 |
| | | direct | 15.05x | 1.016 | 72 | 28 | 0.30 |
| 512, racks of 16 | 12e6 | nested | 14.31x | 1.002 | 10 | 26 | 0.50 |
| | | direct | 15.02x | 1.002 | 62 | 34 | 0.29 |
| 1,000, uneven racks | 3e6 | nested | 14.29x | 1.091 | 27 | 33 | 0.53 |
| | | direct | 14.93x | 1.173 | 83 | 41 | 0.30 |
| 1,000, uneven racks | 120e6 | nested | 14.34x | 1.034 | 47 | 33 | 0.53 |
| | | direct | 15.03x | 1.049 | 154 | 41 | 0.30 |

Over every count from 2 to 1,000 at 12e6 values, with no racks and with uneven ones, the worst load
is 1.079 for nested and 1.206 for direct. In a star, one chunk too many for a member is fifteen
messages too many, so direct needs more chunks than a small step has. A rack of 16 puts 1.4 members'
worth of bytes on its uplink, where 4:1 oversubscription allows 4.

## Two things that the model showed

**Nested is noisier at 16 members than at 256**: 0.69 against 0.50. A third bit on the upper ring
would take compression below 15x, so up to 16 members there are no extra bits. Rings of 2 in place of
4, tried by changing the arity, do better in error and hops, and worse in balance:

| rings of | error at 16 | error at 256 | hops at 256 | load at 256 | worst load |
|---|---|---|---|---|---|
| 4 | 0.69 | 0.50 | 24 | 1.020 | 1.064 |
| 2 | 0.41 (15.24x) | 0.36 (14.33x) | 16 | 1.062 | 1.197 |

Both rows use the picks of `17b9793`. Rings of 4 stayed, since the simulation done before the code
had trained with them, and a 20% overload is a sure loss. Rings of 2 have not been trained or timed.

Since then, `nested` sends its sums both ways round each ring, which [lowers its error](closing-the-accuracy-gap.md).

**The unbiased scale compounds.** At 2 bits each rounding multiplies a message's energy by 1.135, so
a flat ring's error is 2.5 at 16 members and 430 at 64. Hence the warning on long flat rings.
