# A first evaluation's hiccup picks the wrong best

**Fixed.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it showed.** Three calls of `score` failed on each worker in the first evaluation. Its totals had 9 of 12 batches, so the worst model stayed the best.

**Cause.** A process that had never succeeded skipped the control.

**Fix.** [Such a process takes a control from anywhere in the data](../job-bad-batches.md#a-worker-that-has-no-good-batch-yet), and a doubted batch goes to a seat that has succeeded.

**Cost.** One more read and pass on such a process.

**Test.** `test_a_passing_fault_in_a_first_evaluation_leaves_its_totals_whole`.
