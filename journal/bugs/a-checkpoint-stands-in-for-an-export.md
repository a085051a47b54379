# A framework's last checkpoint stands in for an export of the script's own

## How it showed

Rank 0 was killed in a Lightning job that ends with `if trainer.global_rank == 0: torch.save(...)`. The others exited 0 with a checkpoint, and no export.

## Cause

A checkpoint of the last step counts as the job's result.

## Fix

It does not if the script reads `global_rank` after training, outside an evaluation's hooks. Rank 0 must then finish.

**Open** for a script that takes its rank from anywhere else, or earlier, and by reading for SpeechBrain's `if_main_process()`. It makes the same calls as one that
has no export. The fix left to try is to count no checkpoint as a result, so that every such script has to declare one.

## Test

`test_a_job_fails_without_rank_0s_export`, whose case `environment` is expected to fail.

## Cost

A Lightning script that only prints its rank after `fit()` exits 70 without rank 0 unless it calls `declare_result()`.
