# Two new seeds fail in the simulator

**Open.** Both fail at 366eaa30 too. They were found among about 12,000 new seeds in each family. Run one with `scripts/simulate replay SEED`.

## 17180376314: a restart needs a copy that only a leaver has

[It has its own account](only-a-leaver-has-the-last-step.md), and is fixed.

## 12885411456: a view is written over its rival, in lockstep

**How it showed.** `one side: a member of ring 3 wrote over ring 4`. One of six workers computes other bits, and a view that evicts it is written. The other five declare the run lost, and end without entering that view. A member of ring 3 then writes over it.

**Cause.** Not traced. No round commits after the loss in this schedule, but the store is meant never to be given a rival of a view that it holds.

**Test.** Neither has one, since any change to the simulator may shift a seed's schedule.
