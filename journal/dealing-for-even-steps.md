# Dealing so that workers end their step together

**The problem.** A step lasts as long as its slowest worker. With four micro-batches that vary by 25%, a `Job` of 64 computed for 70% of its time. And a step's size followed the fleet: 16, 10 or 8 batches as hosts went.

**The design.** The ledger deals each seat a queue, and a *quota*: the most that it takes of that queue in the next step. The seat's note says how many it took, and in how many seconds. All else follows from committed notes, so each batch counts once as before, and `job.members` replays a run.

| way to run | quota | who gets which batch |
|---|---|---|
| `micro_batches=k` | k | A step has the same batches as before. If their costs are known, they are shared out so that the seats' sums are level. |
| `batches_per_step=N` | The N batches in all queues that should end first, and what earlier steps still owe | As above, but a seat may get any number. |
| `step_seconds=T` | Half as many again as the most that any seat has taken | In turn. A seat stops where its next batch would end after T. |

- **Costs are learned.** A card holds its batch's count of items, longest item and mean item. A step's seconds are fitted to 1, n, the sum, n·longest and n·longest², by non-negative least squares over the notes. Each seat also has a slowness. The arithmetic is plain IEEE in Rust, so all workers get the same bits. With `straggler_wait=inf` no time is used, so runs repeat.
- **Batches are dealt two steps ahead,** as before, so loaders read ahead.
- **A stream's batches cannot move,** and have no cost until they are read. It gets quotas by its seats' slowness, or the deadline.

## When to stop, under a deadline

Arithmetic for 64 workers, log-normal batches with σ = 0.25, and a mean step of at most 4.2 batches:

| rule | goodput |
|---|--:|
| Four batches each | 74% |
| Decide before a batch's forward pass that it is the last | 78% |
| Decide after it, since the forward pass shows what the backward pass will take | 82% |
| **Also drop a batch after its forward pass, if it would end late** | 88.7% |
| Know every batch's time beforehand | 88.8% |

So 90% is beyond any rule that takes whole batches from a queue. The 91% of the first estimate had steps of 4.7 batches.
