# Three bad batches at the end failed the job

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** It exited with 70 after all its training, saved nothing, and did so at each relaunch.

**Cause.** A rule in no document allowed only two at the end.

**Fix.** The documented limit of 16 in a row holds there too. A job that fails by that limit or by `max_dropped` still does not save, on purpose: the
checkpoint would lack those batches for good, though a mended script could train on them.

**Cost.** A script's fault that begins in a job's last 15 batches drops them, aloud.

**Test.** `test_a_job_whose_last_three_batches_are_bad_finishes_and_saves`.
