# Some validations lack a dead worker's samples

**Fixed** inside Lightning's `fit()`, and in a script's own loop for a worker that had gone by the last step. **Open** in that loop for one that goes later, and for a stream that picks its own part.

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

**Open** for a worker that is lost after that step. Its sums are in the script's variables, so the pass cannot start again. More batches at the loop's end,
as `EvalLoader` gives, would spoil a script that divides by a `len(loader)` taken before, which looks like one that gave it to a progress bar.
Left to try: raise at the gather. That ends the job at each such death, against P83.

A stream that picks its own part, as every one under Fabric does, or that `datasets` shards, is **open** too. Left to try: read it as under Lightning.
The check that it follows its rank is a call, which a script that validates on one worker cannot make, and a gather in each batch needs as many batches on all.

## Test

`test_a_validation_that_ringsum_cannot_cut_anew_still_covers_every_sample`, the case `validations_of_streams` beside it,
`test_a_validation_from_a_stream_has_a_lost_workers_samples`, whose case `fabric` is expected to fail, and
`test_a_scripts_own_validation_has_the_samples_of_a_worker_that_is_lost`, whose case `in` is expected to fail.

## Cost

While a rank is gone, Lightning starts such a loader three more times, and every worker reads the lost batches. With a fixed part, "best" stands still
until the rank is back. Under Fabric and Accelerate, a `len()` of the validation loader that was kept from an earlier step is too small while a worker is gone.

## Attack

Under Lightning, streams with loader processes, `limit_val_batches` and TorchMetrics were whole after one loss and after two. The removal of `unranked.ckpt`, also
under a linked `last.ckpt`, now has the case `unranked_checkpoints`. Under Accelerate and Fabric the fix [made `len()` wrong](a-validations-len-is-wrong.md).

The cut of Accelerate's streams broke two healthy jobs, since it dropped the loader's iterator whenever the list of sharers changed, and that list is empty before
the first pass and in training mode. With `use_stateful_dataloader`, the first validation failed an assertion of torchdata's (0.11, run by hand before and after).
After a look at a batch in training mode, persistent processes started again, so a stream that counts its passes gave other samples than under DDP.
The iterator is now dropped only if the cut itself has changed, and for every kind of loader, since a stateful one makes its first iterator early.
Test: `test_a_healthy_job_keeps_the_processes_of_its_validation_stream`.
