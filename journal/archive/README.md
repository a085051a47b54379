# The archive

Nothing here describes today's code. [The journal's index](../README.md) has the decisions that hold.

## Replaced decisions

| what was decided | what replaced it |
|---|---|
| [Scales learned from past sums](row-and-column-scales.md) | [Two accounts, and tiles that carry their own scales](../two-accounts.md) |
| [More bits in the step after a spike](after-a-spike.md) | [Two accounts, and tiles that carry their own scales](../two-accounts.md) |
| [A flush after a fall in size](after-a-fall.md) | [Two accounts, and tiles that carry their own scales](../two-accounts.md) |
| [Letting a dense spike through](a-cheap-spike.md) | [Two accounts, and tiles that carry their own scales](../two-accounts.md) |
| [A usual size for each tensor](steps-of-unequal-size.md) | [Two accounts, and tiles that carry their own scales](../two-accounts.md) |
| [More bits while steps are uneven](widening.md) | [Two accounts, and tiles that carry their own scales](../two-accounts.md) |
| [Blocks that drop their scales](even-blocks.md) | [Two accounts, and tiles that carry their own scales](../two-accounts.md) |
| [Checks of those mechanisms](checks-of-uneven-training.md) | [Accuracy on the frozen bits](../studies-on-the-frozen-bits.md) |
| [The first codec's kernels](codec-speed.md) | [A hop in 16-bit integers](../a-hop-in-shorts.md) |
| [Cuts in that codec's CPU](halving-a-step.md) | [A hop in 16-bit integers](../a-hop-in-shorts.md) |
| [An owner that delivers as it stages](an-owner-delivers.md) | [Two accounts, and tiles that carry their own scales](../two-accounts.md) |
| [A leaver copies its residual to one member](leaving.md) | [Handing over a residual](../handing-over-a-residual.md) |
| [A leaver asks for a flush](a-cheap-leave.md) | [Handing over a residual](../handing-over-a-residual.md) |
| [A checkpoint holds each worker's residual](residuals-and-checkpoints.md) | [One way out for residuals](../one-way-out.md) |
| [`carry`, which sent a batch a step late](hiding-the-sum.md) | [Hiding the sum: two parts in one round](../two-parts-in-one-round.md) |
| [Replay through the script's own loop](pytorch-replay.md) | [Why the first design was left](../why-the-first-design-was-left.md) |
| [A restarted script joins a live job](restarts-and-resumes.md) | [Why the first design was left](../why-the-first-design-was-left.md) |
| [A `Loader` that deals lost batches again](dealing-out-data.md) | [Lockstep in the core](../lockstep.md) |
| [Integrations that outlive a worker](frameworks.md) | [The integrations in lockstep](../integrations-in-lockstep.md) |
| [A launch succeeds by rank 0 alone](what-follows-a-job.md) | [A name serves one job](../a-name-serves-one-job.md) |
| [A rehearsal with even batches](rehearsal.md) | [The real day](../the-real-day.md) |

A patch lies beside the entry that tried it. [The glossary](glossary.md) has the words of the oldest entries.

## Figures of earlier builds

The guides to [accuracy](../../docs/accuracy.md) and [benchmarks](../../docs/benchmarks.md) replaced these.

- [Every accuracy study of the first release](accuracy-studies.md)
- [The benchmarks of the first release, run by run](benchmarks-of-the-first-release.md)
- [Figures of earlier builds](figures-of-earlier-builds.md)
- [The figures of the second release](figures-of-the-second-release.md)
- [Figures on copies and slow links](figures-on-copies-and-slow-links.md)
- [Figures on faults, and the checker's rules](figures-on-faults.md)
- [Figures on late and frozen workers](figures-on-late-and-frozen-workers.md)
- [What the bug fixes cost](what-the-bug-fixes-cost.md)

## Closed bugs

[bugs/](bugs) has an account of each: how it showed, its cause, its fix and its test. An account may begin with the state that the bug had when it was written.
The last word is in the tables of [0.1.0's issues](known-issues-of-0.1.0.md), of [later bugs that are closed](fixed-bugs.md), and of [the known issues](../known-issues.md).
