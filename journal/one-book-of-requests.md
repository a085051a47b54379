# One book of requests

## The problem

Requests for a flush lived in three places: a set in the core, one round for owed rounds, and a set in Python. Each had its own rule for
forgetting. A position could not tell a flush from an owed round, or from a wrapper's plain step. Checks found a flush that delivered nothing,
one that never came, and three ways to lose a request.

The simulator had missed these, since it took any round in float32 for the answer to any request. Once it held each request to its kind, and gave
stateless jobs owed sums, 389 of 20,000 schedules failed.

## The design

A *wish* is a kind and a step. The kinds are flush, plain step and owed round. The position has the latest step of each kind, and a wish is open
until that has reached it. Each roll carries the open wishes, and every member adopts them. What the next round is follows from the roll and the
position alone, so no member has to close the roll.

| question | option | verdict |
|---|---|---|
| A flush meets an owed sum. | Put the flush off until a compressed step has shared the sum out, and ask again after a load. | Dropped. The step after a load is agreed before the load, so it would still say `flushed` and deliver nothing. |
| | Every flush takes the sum. | Dropped. A wrapper's plain step would hand it to an optimizer. |
| | **A plain step is a kind of its own.** | Chosen. |
| The worker that asked dies. | The position holds the next step of each kind that is wanted. | Dropped. It has room for one, and a second request would die with its worker. |
| | **Rolls carry the wishes.** | Chosen. Eight of each kind bound the bytes, whatever the ring's size. |
| Both want one step. | **The owed round wins, and the position moves the flush.** | Chosen. Two owed rounds never follow each other, so no flush starves. |

## What stays in Python

A wrapper hides its owed rounds, and numbers its steps without them. So a request for its step 50 has no number in the ring until that step
begins. In lockstep, Python keeps it until then. Nobody is skipped or leaves there, so it cannot be lost. Shifting the core's wishes at each
hidden round was considered, and needed a second set for those that the hidden round itself answers.

## Limits

A worker that has only replayed rounds, or copied the model, learns the wishes in its first round as a member. If all the others die before that, they are lost.
