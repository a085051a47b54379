# A job that died in its first save could never start again

**How it showed.** In the check of the promises: every restart was told to load a checkpoint that did not exist.

**Cause.** The run noted a checkpoint when the script took its state, minutes before there was a file.

**Fix.** The note holds the round of the first checkpoint. A `save()` in that round takes it back, and every worker
notes it for good once the draft is whole, the writer before it renames. A note for good cannot be taken back, so a
worker that is slow or has restarted does no harm.

**Test.** `test_a_job_that_dies_in_its_first_save_starts_again_and_in_its_second_must_resume`.

**Cost.** Two more calls to the store in a worker's first save, of up to 2 s each if it is down. A script that writes
its own files, and dies in the first, still needs `RINGSUM_START_OVER=1`. So does one that dies between taking the state
and calling `save()`, or between the whole draft and its rename.
