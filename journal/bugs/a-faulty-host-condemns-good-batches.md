# A faulty host condemns good batches

**Fixed.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it showed.** Two workers on which the score always raised confirmed each other. Every evaluation had 32 of 40 batches, and neither left.

**Cause.** A process that had never succeeded skipped the control. Any drop also reset each worker's count of its own failures.

**Fix.** [Such a process takes a control from anywhere in the data](../job-bad-batches.md#a-worker-that-has-no-good-batch-yet), and a doubted batch goes to a seat that has succeeded. Only a drop of a worker's own batch resets its count, which is now by turn and evaluation.

**Cost.** One more read and pass on such a process.

**Test.** `test_a_faulty_host_condemns_no_batch_and_does_not_end_the_job` and `test_a_worker_that_fails_only_in_a_second_turn_leaves`.
