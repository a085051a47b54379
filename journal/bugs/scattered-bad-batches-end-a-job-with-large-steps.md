# Scattered bad batches end a job with large steps

**Fixed.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it showed.** With 2% of batches bad and 1,024 in a step, the job failed and blamed the script.

**Cause.** The job counted failures in a row, which is neither progress nor the lack of it.

**Fix.** It counts rounds in which something failed and nothing counted or was dropped, and fails at 16.

**Cost.** A long run of bad batches between good controls is now dropped up to `max_dropped`, and no longer ends the job at 16.

**Test.** `test_scattered_bad_batches_do_not_end_a_job_with_large_steps`.
