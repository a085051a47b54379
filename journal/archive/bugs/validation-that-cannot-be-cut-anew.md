# Some validations lack a dead worker's samples

**Fixed** inside Lightning's `fit()`, and in a script's own loop for a worker that had gone by the last step. For one that goes later it is fixed in Accelerate's usual loop. The rest is **given up**.

## How it showed

Inside Lightning's `fit()`, a validation from a stream or from a sampler that has fixed its part lacked the samples of a rank that was gone. So did a
Fabric or Accelerate script's own loop. Each logged a warning, and the partial score could pass for the best.

## Cause

A stream chooses its part by means that ringsum cannot see. Under Fabric and Accelerate nothing cut the loader anew.

## Fix

Under Lightning each worker reads a first batch as its neighbour's rank. If all find their neighbour's, the loader follows the rank, and they take the lost
ranks' batches in turn. Otherwise the scores are marked partial: checkpoints, early stopping and plateau schedulers pass over them, the model is saved
as `unranked.ckpt`, and a job that ends so exits 70.

Under Fabric and Accelerate an evaluation's pass is cut among the workers of the last step, which all know with no call. That includes a stream whose batches
Accelerate deals out. Persistent loader processes have a copy of the old cut, so they are started again when it changes.

A worker may also be lost after that step. If an Accelerate script gathers in every turn, all learn of it from that gather, with no call of ringsum's. It is cut off
before the lost rows, and the samples from there on are dealt out among the rest (`mending.py`). Giving the lost batches at the end would be simpler, but a script that
matches its predictions with the dataset by position would then get the right number in the wrong order.

## What is given up

| | tried, or why it cannot be |
|---|---|
| The script sums for itself, and reduces after the loop | The lost sums were in the dead process, and the loss shows only once the loop is left. Tried a roll call at the pass's end. A healthy script that reads the loader under `is_main_process` then died of `CallMismatch`, and no worker can tell that it is the only reader. |
| The first rank is lost | Its rows must come first, and nobody has them. So that gather can only be empty or out of order. Tried an empty one: a mean of it made the score NaN. |
| The script has taken `len()` | More turns would make its divisor too small. See [the attempts at that](a-validations-len-is-wrong.md). |
| A stream has fixed its part | The other parts were chosen by code that has already run, so no object here can give them. One that `datasets` shards could be sharded again, and has the next row's trouble. |
| A stream looks up its rank, under Fabric | Tried having one worker read the gone rank's batches after its own, and took that out again. An `all_gather` of the predictions after the loop then had rows of two lengths, and ended the job. A stream with a fixed part, shuffled by rank, was taken for one that follows its rank, and 8 of 24 samples counted twice. |
| A stream's loop has a collective | All must take as many turns. One lost batch for two workers is then left out or read twice, and the script's own sums would count it twice. |

Fabric's `all_gather` in every turn is not mended, since its samples are dealt out one by one, and so no gather with a rank missing has a whole beginning. Nor are other samplers, which may not give one order twice.

`EvalLoader` raises `WorkerMissing` in a window of one small gather. Here the window is the whole validation, in scripts that catch nothing, so every death in it would end the job, against P83.

## Test

`test_a_validation_that_ringsum_cannot_cut_anew_still_covers_every_sample`, the case `validations_of_streams` beside it, and
`test_a_scripts_own_validation_has_the_samples_of_a_worker_that_is_lost`. What is given up is expected to fail in `test_a_validation_goes_on_with_a_lost_workers_samples`,
`test_a_validation_from_a_stream_has_a_lost_workers_samples` and `test_a_stream_that_looks_up_its_rank_is_read_for_a_lost_worker`.

## Cost

While a rank is gone, Lightning starts such a loader three more times, and every worker reads the lost batches. With a fixed part, "best" stands still
until the rank is back. Under Fabric and Accelerate, a `len()` of the validation loader that was kept from an earlier step is too small while a worker is gone.
In a pass that is mended, a sum that a worker keeps for itself may have one more batch twice, as it has Accelerate's padding.

## Attack

Under Lightning, streams with loader processes, `limit_val_batches` and TorchMetrics were whole after one loss and after two. The removal of `unranked.ckpt`, also
under a linked `last.ckpt`, now has the case `unranked_checkpoints`. Under Accelerate and Fabric the fix [made `len()` wrong](a-validations-len-is-wrong.md).

The cut of Accelerate's streams broke two healthy jobs, since it dropped the loader's iterator whenever the list of sharers changed, and that list is empty before
the first pass and in training mode. With `use_stateful_dataloader`, the first validation failed an assertion of torchdata's (0.11, run by hand before and after).
After a look at a batch in training mode, persistent processes started again, so a stream that counts its passes gave other samples than under DDP.
The iterator is now dropped only if the cut itself has changed, and for every kind of loader, since a stateful one makes its first iterator early.
Test: `test_a_healthy_job_keeps_the_processes_of_its_validation_stream`.

A worker that had just returned [added a share twice](a-returning-worker-repeats-a-validations-share.md).

Mending paired the wrong batches of two zipped loaders. With an iterator that the script held, it cut short the gathers of later training steps, and raised `IndexError` in a healthy job.
Those are fixed: `test_a_loss_in_a_validation_leaves_other_loaders_and_later_gathers_alone`, `test_a_healthy_job_reads_a_loader_that_it_holds_an_iterator_of`. A loader that is zipped with
anything unprepared [was paired with the wrong batches](a-validation-that-is-dealt-anew-misleads-the-script.md). Of 40 random jobs (3 to 5 workers, 1 to 60 samples, one or two deaths), 39 had every sample in order, and one had taken `len()`, as Hugging Face's own examples do in each turn.
The reading for a gone rank under Fabric was undone: `test_a_stream_that_looks_up_its_rank_outlives_a_loss_with_no_sample_twice`.

Mending is kept in spite of what is left of its two new faults. Without it, any loop that gathers lacks a lost worker's samples. The wrong pairs need a list that the script has cut for
its own rank, and a sum of the script's own was wrong before too, by a whole share where it is now wrong by a batch.
