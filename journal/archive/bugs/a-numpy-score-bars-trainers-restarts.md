# No worker could restart while Trainer's best score was a NumPy number

**Fixed.** The tester of the clients found it.

**How it showed.** An `evaluate()` of the script's own returned a score from NumPy. Every restart raised `Diverged`, and with `min_workers` at all of them the job ended.

**Cause.** The fingerprint was a `repr`, which names the type. A copy turns a NumPy number into a plain one.

**Fix.** The values themselves go into the fingerprint, which already takes the two for the same.

**Test.** `test_a_worker_can_restart_while_trainers_best_score_is_numpys`.

**Cost.** None.

**Attacked**, with one restart. A `float64` held, and so did a `float32` and a tensor with early stopping and no saves. Nothing was found.
