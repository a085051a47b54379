# Hiding the sum behind micro-batches

`carry` has since been replaced by [two parts in one round](../two-parts-in-one-round.md).

The reference job computes for 1.5 s, and its sum needs 0.48 s of the wire. With four micro-batches only the last backward pass, of 0.25 s, hides any of that, so 0.23 s is exposed
even at the wire's speed. The aim was a fifth of the exposed time, at equal accuracy. **One design reached the time, the other the accuracy, and neither both.**

| design | its floor at four micro-batches |
|---|---|
| Two rounds, the second with only the last micro-batch at 1 bit | 0.48 + 0.27 s of wire in 0.625 s, so 0.12 s. Not built in this form. |
| *Split*: two rounds, the second with the last two micro-batches at a bit fewer | 0.27 s in 0.25, so 0.02 s, and a pass that joins the two means |
| *Carry*: one round, and the last micro-batch counts in the next step | 0.48 s in 0.625, so only a pass over the carried gradient |

## Time

`ringsum bench --backend job --forward 0.5 --backward 1.0 --micro-batches 4 --warmup 2 --steps 5`, three runs in turn on an idle 32-core EPYC. The first two timed steps still sent
the sparse embedding as float32, and took up to 200 ms more. So a figure is the median of the runs' medians of their last three steps, with their range. The second column's three designs ran side by side.

| exposed ms | `-n 16 --rate 1gbit --values 120e6` | `-n 8 --rate 100mbit --values 12e6` | compression, core-seconds in the first |
|---|--:|--:|--:|
| before, at 0958bccf | 450 (442 to 481) | 182 (180 to 182) | 16.2, 1.09 |
| plain, with the other changes up to 57076d2f | 419 (400 to 433) | 175 (170 to 181) | 16.2, 0.97 |
| split | 610 (596 to 617) | 128 (112 to 134) | 12.3, 2.11 |
| **carry** | **97** (90 to 127) | **46** (42 to 51) | 16.2, 0.94 |

Carry exposes 0.22 and 0.25 of the earlier time. By itself it gains 322 and 129 ms. Its extra pass moves 12 bytes a value, which for sixteen models on one machine's CPU is 23 GB a step.
We take that for most of its 97 ms, but did not trace it. On a GPU it should take about 5 ms for 1.2e9 values, which was not measured. Split runs the codec twice, and sixteen workers lack the cores for that.

## Accuracy

The gate's small models with AdamW, at their tuned rates, on 8 workers at 16x. The figure is the validation loss above the same seed's plain compressed run.
`python -m benchmarks.accuracy carry` has the rows for carry, against float32.

| | speech | text |
|---|--:|--:|
| the last of four merely added to the next step, 1 seed | +2.6% | +1.6% |
| **carry**, 6 seeds | +0.64% ± 0.03 | +0.06% ± 0.04 |
| split, 3 seeds | +0.11% ± 0.02 | +0.08% ± 0.14 |

We had expected a quarter of the batch, one step late, to cost nothing. But a delay takes the damping out of momentum. These remedies were tried in float32, on speech, with one seed. Two runs of one seed differ by about 0.1%.

| the late quarter | loss |
|---|--:|
| is added as it is | +2.5% |
| the same, at 0.4 of the rate | +2.6% |
| is computed on weights that are extrapolated by one step | +1.5% |
| is stood in for by the fresh batches, and 0.3 of the error is fed back in each step | +0.68% |
| the same, with all of it fed back | +0.41% |
| has 0.5, 0.85 or 1.2 times its step's mean taken out | +1.2%, +0.57%, +0.24% |
| **has its step's mean taken out** | +0.37%, and +0.27% with another seed |
| the same, at 1.35 of the rate | +0.43% |
| the same, for one of eight, or one of two | +0.28%, +10% |

With the mean taken out, what comes late is zero on average, so nothing is delayed but noise. The price is noise that changes sign from step to step, and about doubles a step's variance.
With one of two it never dies down, so `carry` needs three micro-batches. At 16x, taking out 1.25 or 1.5 means gave +0.55% and +0.57% on two seeds, where 1 gave +0.72%. That did not seem worth a tuned constant.

On a like speech model, 10% fewer steps cost 0.61%. Carry shortens the first row's step by 17%, and the second's by 8%. So it wins at equal time only if over a tenth of a step is exposed, and it is off by default.
No recognizer was trained with either design.

## How carry keeps the promises

It is only work that is done early. The ledger knows nothing of it: a worker computes the batch that it expects to draw first in the next step, and uses the result if it does.
So a death, a copy or a skip costs that batch's time and nothing else. A save drops it on all workers, so that a resume does what the unbroken run does. So do a discard, and a spike, whose echo would last for steps.

- A worker that was away has no carried batch, and would be late by one in every step. It draws one fewer, once.
- The ring needed no new state. `hand_in` begins the blocking call, and `finish` takes its turns later.
- The fault checker found two bugs under `fully_shard`, in one of its first six runs. FSDP averages the processes' gradients, so the mean must be taken out by their average weight. Our own test had equal weights. And a process whose only batch had been dropped went to a meeting alone.

Split is kept as `a-step-in-two-rounds.patch`, against 57076d2f. It matches plain PyTorch through a kill, a copy and a resume, but takes no replicas, and the fault checker has not run on it.
It would be worth another look with the codec on the GPU.

## Rare experts and sparse tables

At first the mean was taken out only where the carried batch had a dense gradient, but every sum was divided by the fresh weight. With three micro-batches and plain SGD, a sparse table then moved 1.5 times as far
as without `carry`, and a parameter that six batches in seven used 1.06 times. Both replays had copied that rule, so neither saw it. The new test needs no rule: it compares how far each parameter has moved with how often it was used.

A stand-in is a loan. With fresh weight f and carried weight c, a step that divides by f borrows c means, and the next gives them back. The bug was a loan that was never repaid.

| option, by reasoning | why not |
|---|---|
| Refuse such models. | An expert may first go unused after a week. |
| Always repay. | Each repayment is itself a mean, so a parameter that was used once never has `None` again, and AdamW decays it. A table's rows only grow in number. |
| Each worker adds its carried weight to the divisor where it took no mean out. | That choice depends on the gradient. A layer that is used in every other step gets 5/6 of its due. |
| The same, for good once a batch has lacked the parameter. | It is right, but under LayerDrop every layer is soon merely late, which cost 2.6% above. |
| **All workers agree, for each step and parameter, whether to borrow.** | Chosen. The weights are right whatever they agree on. |

They borrow where two fresh batches in three had a dense gradient. That takes a float for each parameter in the step. A worker's last batch has no vote, since a device's `.grad` is taken away during that pass.
A model whose batches all use every parameter has the same arithmetic as before, but for its spikes. No accuracy run was made with LayerDrop or experts.

Two edges remain. A parameter that most batches used, and then none, has its repayment as its gradient for one step. And a loan is forgiven when its batch is dropped, as at a save, while the first step after it repays one that it never took.
Neither of those two depends on the data, and each step's gradient is right on average.

## Spikes

There were two rules: the mean's norm had risen fourfold, or the mean was 16 times the carried batch. The first knew no earlier norm after a launch, so a resume could differ from the unbroken run.
Both asked whether the mean was far above the gradients of the day, and lacked a measure of those, since the mean holds the echo too. The votes now come with one: 256 sums of values from the same fresh batches.
A mean that is four times that, in this step or the last, is a spike. The last size is in the state, and all workers reach one verdict. So the step can also do without its loan, and a spike in one batch counts with its own weight, where it had 1.5 times that.

Four runs of 150 steps on three workers, with batches of two items, had no false spike: at 16x, in bfloat16, with a loss scale, and with a table whose gradient is sometimes dense.

## A slow worker

Each note has its worker's time for a batch, in seven bits. One that has held the median worker up for three rounds, by a tenth and by 0.1 s, draws the number of batches that gives the job the most in a second.
It decides that itself, since a late worker's note is dropped, and so it needs no signal from the ring. Its cards stay in order, and at an epoch's end idle workers take those beyond its number.
A worker that is too slow even for one batch is skipped, and after 64 such rounds its shards go to another.

Four workers on loopback slept for eight micro-batches of 0.125 s, and counted 31.2 batches a second when healthy. These are single runs on a busy machine, from the seventh step on.

| one worker is slower | batches a second, if it is waited for | with fewer | its batches | of what the machines could do |
|---|--:|--:|--:|--:|
| 1.8 times | 17.5 | 27.1 | 4 | 98% |
| 5 times | 6.4 | 24.3 | 1 | 97% |
