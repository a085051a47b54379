# Freezing the codec's format

**The problem.** A study of accuracy takes hours, and counts only for the bits that it ran with. So all changes to the bits came first.

**What is frozen.** [The messages](../docs/message-format.md), the rule of [the two accounts](two-accounts.md), and [the holdback](a-holdback-in-each-steps-units.md).
`crates/codec/tests/golden.rs` and `same_bits.rs` fail if any of them changes. Tuning must keep both as they are.

**What is not.** Votes, views and the transfer's messages change no sum, and workers of two releases refuse each other anyway.
[The trees](stars-and-sites.md) do change a sum's error, and no digest pins them. A change to them needs `make job-accuracy` again.

**What the freeze gives up.**

| change | would gain | why not |
|---|---|---|
| Entropy coding of a finer grid | about a quarter less noise | [The hop](a-hop-in-shorts.md) already takes more CPU than the last release's. |
| A holdback that favours no task | up to 0.25% for the smaller of two optimizers | We found no rule that keeps the other tasks' gain. |
| One pass of the rotation for an even tile | about a sixth fewer instructions | It was not built. CPU is the one reason that could thaw the format. |
