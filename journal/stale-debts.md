# Who writes off a stale debt, and when

## Debts are now kept

`ringsum.torch` no longer sets `stale_above`. The rest of this page describes that setting, which a script may still give.

**How we knew.** The accuracy gate plants no spike, yet it wrote residuals off about ten times in 15 runs. I traced one worker's norms in its row for text with AdamW, on 8 workers and seed 100:

| `0.down.weight` | steps 0 to 50 | step 200 | step 450 | step 500 |
|---|--:|--:|--:|--:|
| its largest gradient | 2.5 | 0.2 | 0.1 | 0.1 |
| its residual | 6.0 | 5.8 | 5.7 | 0.2, written off |

A model's first gradients are large and alike, and leave a debt of a few times their size. The gradient then falls 25-fold, as training goes well. Three tensors passed the limit so, and the two rows for speech had none.
The rule did what it said. A fall and a spike look the same from the debt's side, and any other limit would only move the case.

**Why it could go.** The write-off was made for flushes, which delivered the debt. Under PyTorch none does any more.

**What keeping costs.** An owner holds nothing back in a tile whose residual has over 3.7 times its input's norm, so a debt that is kept switches [the holdback](two-accounts.md#the-holdback) off there for longer.
That was already so for debts between 3.7 and 16 times. These are `python -m benchmarks.accuracy.jobs` under AdamW, on 8 workers and five seeds, as percent above float32's loss:

| task | written off (607da2ed) | kept | a step's mean error |
|---|--:|--:|--:|
| spikes of 30 times | 0.29 ± 0.02 | 0.29 ± 0.02 | 0.38, then 0.39 |
| spikes of 1e4 times | 0.30 ± 0.03 | 0.29 ± 0.01 | 0.33, then 0.39 |

The traced run ended at 2.2567 with its write-offs and 2.2602 without, on one seed. I did not measure SGD at its noise floor after a huge spike, which needs the holdback most.

A third account for frozen debts would keep both. It takes another float32 gradient on each worker and in each exact checkpoint, for values that no step will ever deliver, so I did not build it.

## The problem

With [two accounts](two-accounts.md), a step repays at most what its own size allows. After a spike of 1e6 times, the residual is never repaid. No step is harmed, but float32 rounds
every later error away beside it, and a checkpoint would carry it for ever. The earlier codec wrote such a residual off on all workers at once, from peaks that it kept in its shared state.
That state is gone, and the point was to keep it gone.

## Options

| option | why not |
|---|---|
| Write off in any step whose input is 16 times below the residual | An epoch's short last step, or a bucket of short clips, would lose a healthy residual each time. |
| Model the debt from the sums, which all members share | It is a guess. Where gradients cancel, the sums are small while each hop's input is large and does repay. It also puts a history back into the shared state. |
| Mark the messages, as a discard does | Every other member then drops its residual a step later, as damage, and a view change must announce that. |
| **Each worker compares its own residual with its own last 32 steps** | Chosen. Conservation is a sum over members, so they need not agree. Each logs its own loss. |

The rule is in `crates/ringsum/src/backend/debts.rs`. It applies only with `stale_above`, which `ringsum.torch` used to set to 16.

- An ordinary step writes a tensor's debt off if it has 16 times the norm of each of the last 32 steps. Rows that wait for a gradient are not counted, or a healthy table would be written off.
- A flush cannot wait. The largest of 32 steps is then the spike itself, so it compares with their median. After a spike of 17 steps the median is the spike too, so it takes the largest of the last four if that is less.
  One to three short steps before a pause therefore lose nothing.
- A flush clears the history, so a job that resumes from it has an unbroken run's bits.

## What went wrong

The first version counted only the steps in which this worker had encoded something. A worker that was evicted or skipped just after a spike then knew of no other step, and its first flush delivered 4e4 times the usual sum.
`test_a_worker_that_was_away_brings_no_stale_residual_back` caught that. Now the sum's energy stands in for such steps.

## What it costs

- The earlier codec sent a large spike of up to 16 steps as float32, at 18 times the bytes, and lost nothing. Now the spike's error is written off, and with it the ordinary residual of that tensor.
- A restarted worker has no history, so it keeps a stale debt for 32 more steps, or through a flush that comes at once.
- `ring.write_offs` lists such a loss only on the worker that had it.

## Also removed

The warning that "the residual keeps growing" went. It told of feedback that ran away, which bounded payments rule out, and after a steady fall it would have called a harmless debt harmful.
In its place, `core/cancelling.py` warns of the one case in which a step's error can still outweigh its sum: gradients that cancel between workers. Those once got more bits by themselves, and now keep their width.

## The drawn steps

`tests/drawn_steps.py` draws shapes, sizes over a factor of 1e6, and members up to 10 times apart, which may agree or cancel. All 12 draws of `make test` fail at 366eaa30, with worst errors of 1.5 to 1e12 when they first pass the limit.

With steps scattered over that whole factor, every exact save writes something off, since the debt is far above the median step. Later large steps would have repaid it.
A rule that told recurring large steps from one spike would keep it, but that is the kind of guess that the rewrite removed. `tuning={"stale_above": "inf"}` keeps every debt.

`make drawn-steps` runs seeds 1,000 to 2,999 under `join`, of 48 steps each, with kills, restarts and flushes. All 2,000 passed, ten of them on 256 workers. The worst step's error was 1.14, and the median draw's worst 0.63.
The steps without a fault or a flush had 16.2x at the least, and 18x in the median draw. 1,200 of the draws ran before the owed sum and hand-overs were merged. One was run again, since its process was killed from outside.
Under `Job`, about 30 draws have run, and not the target's 400.
