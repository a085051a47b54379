# An export is cut after an earlier loss

Once a host was lost and its seat is empty, SIGTERM cuts off an export, and the job succeeds. An attempt to break a fix found it.

**To see it.** Run four hosts with `--min-hosts 2`. Kill one during training, and signal rank 0's host during its export.

**Cause.** `is_past_its_job` wants every seat finished, and counts the silent one.

**Fix.** A seat that falls free keeps the word that its script was cut off. A spare then runs the script there, or else [the launch stops](../what-follows-a-job.md).

**Cost.** None.

**Test.** `test_an_export_that_is_cut_off_after_an_earlier_loss_is_left_to_the_resume`.
