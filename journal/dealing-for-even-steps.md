# Dealing so that workers end their step together

**The problem.** A step lasts as long as its slowest worker. With four micro-batches that vary by 25%, a `Job` of 64 computed for 74% of its time. And a step's size followed the fleet: 16, 10 or 8 batches as hosts went.

**The design.** The ledger deals each seat a queue, and a *quota*: the most that it takes of that queue in the next step. The seat's note says how many it took. All else follows from committed notes, so each batch counts once as before, and `job.members` replays a run.

| way to run | quota | who gets which batch |
|---|---|---|
| `micro_batches=k` | k | A step has the same batches as before. If they have durations, the seats' sums are levelled. |
| `batches_per_step=N` | The N batches in all queues that should end first, and what earlier steps owe | As above, but a seat may get any number, by its speed. |
| `step_seconds=T` | Half as many again as the most that any seat has taken | In turn. A seat stops where its next batch would end after T. |

Batches are still dealt two steps ahead, so loaders read ahead. A stream's batches cannot move, and have no cost until they are read. So it gets quotas or the deadline, and no levelling.

## What a batch costs

`by_duration` fills every batch to about the same padded size. What differs is attention, which goes with the padded size times the length, and the work for each item. The job does not know their shares.
This is arithmetic for 64 workers with four batches each, on utterances of 0.3 to 40 s. Each figure is the mean worker's time over the slowest's.

| what is levelled | if the time is: padded size | half attention | all attention | a fifth by items |
|---|--:|--:|--:|--:|
| nothing | 97.5% | 78.6 | 64.0 | 83.3 |
| the padded size | 99.7 | 78.9 | 65.2 | 85.6 |
| **padded size, attention and items at once** | 98.3 | 96.0 | 91.8 | 90.7 |
| the true cost | 99.7 | 98.6 | 98.0 | 94.0 |

The first plan was to learn the true cost from the notes' seconds, by least squares. It was not built. It would gain 2 to 6 points, but a healthy run, and so a resume, would no longer repeat its bits.
Late workers' notes are dropped too, which hides the costliest batches from the fit. So the default levels all three, and a script that knows better gives `cost=`.

The deal starts from even counts, and then makes 32 rounds of swaps between the seats that have most and least of something. The built ledger, on the same utterances:

| | attention is 60% of the time | with `cost=` |
|---|--:|--:|
| 64 workers, 4 batches each | 96.4% | 98.8 |
| 24 workers, 4 each | 97.9 | 99.0 |
| 64 workers, 2 each | 84 | 85 |
| 64 workers, `batches_per_step=256` | 96.3 | 98.7 |
| 64 workers, `batches_per_step=275` | 90.7 | 99.0 |

One batch each cannot be levelled without putting like batches in one step. That would make steps less mixed, and was not tried.

Three wrong turns under `batches_per_step`, each measured by itself at 256:

| | gave | cause |
|---|--:|---|
| Take the N batches that end first, with no regard to the deal | A step's batches changed | A cheap batch of the next step displaced a costly one. An unplanned batch now counts as 1.5 batches later. |
| Level each seat's whole queue | 87% | One step's error in a guessed cost was made up in the next, which doubled it. A seat within 40% of the mean now counts as at the mean. |
| Start the swaps from even costs | 93.5% | Some seats got three batches and some five, on the word of a guess. Counts are surer. |

## When to stop, under a deadline

Arithmetic for 64 workers, log-normal batches with σ = 0.25, and a mean step of at most 4.2 batches:

| rule | goodput |
|---|--:|
| Four batches each | 74% |
| Decide before a batch's forward pass that it is the last | 78% |
| Decide after it, since the forward pass shows what the backward pass will take | 82% |
| **Also drop a batch after its forward pass, if it would end late** | 88.7% |
| Know every batch's time beforehand | 88.8% |

So the goal of 90% is beyond any rule that takes whole batches from a queue. The 91% of the first estimate had steps of 4.7 batches. If the two passes' noise is independent, dropping gains less.
A sharded replica cannot drop a pass, and so has the third rule.

The first version did not time a step's last backward pass. One slow first pass, as under `torch.compile`, then kept every step at one batch for good.

## Results

`python -m benchmarks.goodput ROW --steps 16`, on 32 cores, three runs in turn with 366eaa30, on new seeds. The rows ran at the same time, and kept about 24 cores busy. Every step's batches, sum and model were checked.

| row | 366eaa30 | now | goal |
|---|--:|--:|--:|
| `uneven`: 64 workers, costs that follow from durations | 72.9 to 75.0% | 93.1 to 94.0 | 95 |
| `noisy`: 64 workers, `step_seconds=1.73` | 72.5 to 74.0 | 85.1 to 85.5 | 90 |
| `speech`: 24 workers, with the sum | 74.0 to 74.7 | 81.1 to 82.9 | 84 |

All three miss their goals. The benchmark's costs were written after the deal's emphases, and are of the same three kinds. `uneven-by-items` is one that the default serves less well.

**Accuracy.** [A CTC recognizer](studies-on-the-frozen-bits.md#ways-to-deal-batches) has since replaced this study. `benchmarks.accuracy.jobs.dealing` at ee6adfe1: the small speech model on bucketed utterances, at 16x, over five seeds. It predicts acoustic units, and is no CTC recognizer. The deadline runs on a simulated clock.

| | loss above float32's, on the same batches |
|---|--:|
| dealing by cost | +0.05% (-0.04 to +0.15) |
| `batches_per_step` | +0.02% (-0.03 to +0.09) |
| `step_seconds` | +0.03% (-0.07 to +0.17) |

A first run gave the deadline 12% larger steps, and so fewer. That cost 0.24% on its one seed, so choose the time by the batch that you want.

**Bookkeeping.** `python -m benchmarks.bookkeeping 1000`, on a busy machine: a round takes 2.6 to 2.8 ms of CPU, as before. It takes 6.3 ms with durations, and 4.8 to 9.7 ms with `batches_per_step`.
A stream's note still has 32 bytes, since a bit of each checksum now says whether its shard has ended.
