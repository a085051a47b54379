# An export is cut after an earlier loss

Once a host was lost and its seat is empty, SIGTERM cuts off an export, and the job succeeds. An attempt to break a fix found it. It is open, and has no test.

**To see it.** Run four hosts with `--min-hosts 2`. Kill one during training, and signal rank 0's host during its export.

**Cause.** `is_past_its_job` wants every seat finished, and counts the silent one.
