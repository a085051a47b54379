# A fault in mid-sum

**The problem.** A death ends the attempt, and the new ring sends the whole sum again. With a kill every 5 s among 256, goodput fell from 89% to 80%.
Could the ring keep the work that did not depend on the dead worker? We traced where a kill's time goes, shortened two parts of it, and kept the repeat.

## What depends on it

Call the dead worker D, and one result's bytes R. A healthy sum has each link carry about R in the reduce-scatter, and R in the allgather.

- **Every finished chunk** has D's gradient in it. D's other chunks died with it. To keep the finished ones would count part of a gradient, and the weight that divides it is one number for all chunks.
  They also lack the rounding errors that D had staged and not sealed, which include those of the sums that it relayed. So exactly once and conservation both forbid it.
- So **every chunk's result changes**, in every value, and every member must receive R again. That is half of a repeat, whatever else is kept.
- **In the reduce-scatter** most messages stay good: all but those on D's way to each owner. But a sum takes as long as its busiest link, and D's neighbours must do all their part again.
  Those that sent to D must send elsewhere, and those that heard from D must send anew all that had D in it.

| design | bytes of the fleet | busiest link | against |
|---|--:|--:|---|
| repeat everything | 2 R each | 2 R | |
| keep the sums of racks that lost nobody | 1.1 R | 2 R | D's rack takes as long as before, and all wait for it |
| keep each message that is not downstream of D | 1.05 R | about 1.8 R | the same, for D's group of four |
| D's neighbours scatter corrections to the owners, and pass on no results | 1.05 R | about 1.1 R | see below |
| commit the finished chunks with D in them | 0 | 0 | a wrong sum |

Only the fourth saves time. It needs every message of the attempt kept until the commit, routes that outlive a view, and a second kind of attempt with trees of its own. Its bits would depend on when the death came, so no replay of a run from its members would match.

Two more were argued, and not built:

- **Undo D's messages through the residuals** of those that received them. It conserves, but the bits again depend on when the death came.
- **Keep the leaves' messages,** with picks that outlive a view. A repeat would take 0.6 of its time, which is worth about 1.4 points. The plan, the engine and the backend would all have to keep an attempt across views.

## Where a kill's time goes

These are from `python -m benchmarks.churn kills`, with traces added: 256 workers on one quiet machine, 1.2 million values, 35 s. Each figure is from one run, before the changes below.
Goodput fell from 85.5% to 77.4%. That is 8 points, so half of the 16 that a busier machine had shown were its own.

| part | time | points |
|---|---|--:|
| A rack of 15 gave the last two chunks to one member | 0.08 s in **every** step with a worker away | 3.8 |
| The dead are away | about 22 s each | 1.5 |
| A late kill: all have stopped | after 0.08 to 0.12 s | |
| the next view is entered (V) | after 0.15 to 0.2 s | |
| the sum is repeated (W), at about the speed of the busiest port | 0.65 s | the rest, with V |

The first row is mostly an effect of this benchmark's 32 chunks. A model with hundreds would hardly show it.

## The floor

A step has 0.5 s forward, 1 s backward and a tail of 0.17 s. A death at time t costs `max(0, t + V + W − 1.67)`, so deaths early in a step are free.
With V = 0.05 s and W = 0.6 s that is 2.1 points, and 3.6 with the absences. **So 4 points need V + W under 0.72 s,** which leaves a plain repeat almost no room.

## What was done

- **A rack that lacks a member spreads its last chunks** over different members (`plan/picks.rs`).
- **Reports are passed on in stages, without a wait for each,** and a ring does not wait for reports to settle when a member is known to be gone. In the simulator a view change of 256 fell from 85 to 9 ms. On one machine, CPU sets most of it.
- That exposed a race: a member that closed just after the view was written was taken for dead. It now keeps its place as one that closed.

**The goodput after these changes has not been measured against that before them.** So the goals for a kill and for a warned leave are not shown to be met.
A warned leave cost 3.1 points before them, in one run on the quiet machine, and its longest step was 1.84 s.

Watch groups that outlive a view cut the dials of a view from 300–800 to about 60. They saved no time, and were not kept.
