# One faulty host drops good evaluation batches

**Fixed.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it showed.** With two of six workers unable to score, every evaluation had 100 of 120 batches. With 1,200 batches the job failed.

**Cause.** A process that had never succeeded skipped the control. The second try went to the neighbour, on the same host.

**Fix.** [Such a process takes a control from anywhere in the data](../job-bad-batches.md#a-worker-that-has-no-good-batch-yet), and a doubted batch goes to a seat that has succeeded.

**Cost.** One more read and pass on such a process.

**Test.** `test_a_faulty_host_condemns_no_batch_and_does_not_end_the_job`.
