# Trainer evaluated only the first worker's share of a loader that the script had split

**Fixed.** A tester of the clients found it.

**How it showed.** With no fault. `get_eval_dataloader` returned a loader with a `DistributedSampler`. On three workers
`compute_metrics` got 20 samples of 60, and the loss was 0 where DDP has 1.

**Cause.** Any loader that Accelerate had not cut was taken to be whole on every worker, so only the first one's parts were kept.

**Fix.** That holds only for the stream that ringsum has made whole itself. Any other loader is gathered from all ranks, as under DDP.
When a rank is gone, the others go on if they have the same rows, or read every rank's part in turns if the loader looks up its rank
in each pass. Otherwise they raise `WorkerMissing`. So does `predict()` for a split loader, since turns would change its rows' order.

**Test.** `trainer_evaluates_a_split_loader`, in `tests/pytorch/test_own_loaders.py`.

**Cost.** A job whose ranks each hold a fixed shard has no score while one of them is gone. One more small gather for such an evaluation. Turns take twice the time, or more.

**Attacked.** A tester of this fix found [two ways in which it ended a job](trainer-ended-at-an-evaluation.md), and mended both.
