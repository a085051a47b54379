# A Lightning worker that took a copy vetoed the best checkpoint

**How it showed.** A worker was frozen across a validation, and took a copy of the model. It voted by its older score, and the
run's best checkpoint was never written.

**Cause.** The copy left `callback_metrics` as they were, and a worker preferred its own to the others'.

**Fix.** A copy replaces them by the job's scores that any callback or scheduler monitors. A worker votes by a score of
its own only if it also logged the one to beat.

**Test.** `tests/pytorch/test_lightning_faults.py`, cases `scores_after_a_copy` and `scores_that_differ_by_worker`.

**Cost.** For a score without `sync_dist`, every worker's `best_model_score` is now the first worker's.

**Attack.** In [eight jobs with restarts](lightning-evaluation-misses-a-share.md), no best checkpoint was vetoed. Scores without `sync_dist` were only read.
