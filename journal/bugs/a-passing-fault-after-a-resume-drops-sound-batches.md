# A passing fault after a resume drops sound batches

**Fixed.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it showed.** Just after a resume, each worker's next three calls of the loss failed. Three sound batches were dropped, and the job exited with 0.

**Cause.** A process that had never succeeded skipped the control.

**Fix.** [Such a process takes a control from anywhere in the data](../job-bad-batches.md#a-worker-that-has-no-good-batch-yet), and a doubted batch goes to a seat that has succeeded.

**Cost.** One more read and pass on such a process.

**Test.** `test_a_passing_fault_after_a_launch_or_a_resume_drops_nothing`.
