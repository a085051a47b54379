# A fault in mid-sum

**The problem.** A death ends the attempt, and the new ring sends the whole sum again. With a kill every 5 s among 256, goodput fell from 89% to 80%.
Could the ring keep the work that did not depend on the dead worker? This is an argument from the routes, and nothing here was built.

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

## What it could gain

A step has 0.5 s forward, 1 s backward and a tail of 0.17 s. A repeat takes W at the wire's speed, after a view change of V. A death at time t costs `max(0, t + V + W − 1.67)`, so deaths early in a step are free.

| | W | V | mean loss a kill | points of goodput, at a kill every 5 s |
|---|--:|--:|--:|--:|
| today, with the view change as measured on links of 10 Mbit/s | 0.6 | 0.45 | 0.33 s | 5.9 |
| with the view change of 256 on loopback | 0.6 | 0.16 | 0.17 s | 3.1 |
| with corrections | 0.33 | 0.45 | 0.18 s | 3.3 |
| both | 0.33 | 0.16 | 0.07 s | 1.3 |

The workers that are away, for about 20 s each, cost 1.4 points more. So the goal of 4 points lies just beyond a plain repeat, even with a quick view change.
The scaled lab makes V look long: its gradient is a thousandth of the real one, but its reports, views and handshakes are not, and they cross the same slow links.

## What was done

The repeat stays. The other half of a kill's cost was the return, which no longer stalls the ring: see [workers that come and go](workers-that-come-and-go.md).
The next thing to shorten is V, and then to measure it on links that are not scaled down.
