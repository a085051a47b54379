# Trainer ended a job at an evaluation of shards

**Fixed.** A tester of [the fix for split loaders](trainer-evaluated-one-ranks-share.md) found it.

**How it showed.** With an `eval_dataset` that is a stream of `datasets`, in four shards on three workers, and no fault: two workers scored 45 samples
of 60, and the third raised `CallMismatch`. With even shards, or fixed ones of the script's own, one kill ended the job with `WorkerMissing`, against P83.

**Cause.** Accelerate has such a stream shard itself, so it was taken for a loader that the script had split. And nothing in `train()` caught the error.

**Fix.** Every worker reads all of that stream, as of any other. Inside `train()`, an evaluation that would lack a shard is skipped, and marked in the history.
`save_strategy="best"` then saves without ranking. If the last one is skipped, and a best model is sought, nothing is deleted at the end and the job exits 70.

**Test.** `trainer_evaluates_all_of_a_stream_that_shards_itself` and `trainer_trains_on_without_a_ranks_shard`, in `tests/pytorch/own_loaders.py`.

**Cost.** More workers do not make such a stream's evaluation faster. A model whose evaluation was skipped cannot become the best.

**Attacked.** Four jobs lost a rank in an evaluation, with early stopping, a plateau scheduler and `load_best_model_at_end`. With a restart, all had one history and the right scores. Without one, they kept the best and the newest checkpoint, and raised `Unfinished`. Nothing was found.
