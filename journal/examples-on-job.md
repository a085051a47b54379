# The examples on `Job`

Every figure is from one run, on four cores of a busy machine.

## What the ports found missing

- A pretrained model's score before any step: `job.evaluate(at_start=True)`.
- A way to read a checkpoint's counters in Python, since `ringsum export` writes only tensors: `load_checkpoint`.
- The bytes that a job sends: `bytes_sent` in the log.

Still awkward: the ring's messages count rounds and call them steps, so "evicted from step 13" was the job's step 5.
A schedule by the share of the data that is done needs a counter of the script's own.

## Whisper

The test asks that the word error rate fall by a fifth in one epoch, through a kill. The encoder is frozen, and the rate is 1e-4.

| tried | errors before and after |
|---|---|
| A sixth of the prompts, also of the held-out ones; 2 workers | 7 and 6, in 12 words. That measures nothing. |
| A sixth of the training prompts; 2 workers | 67 and 68, in 177 words. Eleven steps do not help. |
| All prompts, a constant rate; 4 workers | 67 and 47, and 37 after a second epoch |
| All prompts, a rate that falls to 0; 3 workers | 67 and 38. The test does this, and takes two minutes. |
| The same over two epochs; 4 workers | 67 and 41, and then 40. `make whisper` does this. |

Italian was the only language tried. Part of the gain is the prompts' own spelling and vocabulary.

## The recipe

Seed 0 on 8 workers gave a loss of 1.148 and 29.5% of characters wrong for the average, and 1.250 and 32.7% for the last weights.
With the loop of 0.1.0, over 16 seeds, DDP's last weights had 1.2787 and 33.2%, and ringsum's gaps were -1.24% ± 0.50 and -1.76% ± 0.71.

`Batches.by_duration` would be shorter than lhotse's sampler, but the gate compares with DDP on batches of the same sizes.
With `sync_buckets=False`, tried to give both forms one order, lhotse 2.0.1 cannot save its sampler's state.

## The rehearsal

`ringsum check` reads a record of the ring's own calls, which a `Job` does not show. The rehearsal therefore checks its own record:
agreement, each step's sum, each batch once, and the checkpoints.
Four errors that were put into a record by hand were each found.

With 8 workers, 2e6 values and `--minutes 4`, every event was survived, no promise was broken, and no healthy worker was evicted.
Goodput was 48.7%, which says little. The load average was 150, the events of 20 minutes came in 4, and the workers and the conductor all stood still for 58 s.

**A spike costs far more than it did.** The steps after it took 15, 13 and 3 s, so about 26 s were lost, where 0.1.0 lost 3.5 and 4.9 s on 64 workers.
On 4 workers, with only a save and a spike, they took 63, 25 and 10 s, and the save cost 0.44 s. The cause is that [a spike now travels as float32](archive/rehearsal.md#a-spike-since-outliers-travel-as-float32).
