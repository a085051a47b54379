# A job exits 0 though the last save of its result failed

## How it showed

A script saved its result in every step and caught `SaveFailed`, as it may. The disk was full from step 3, and all exited 0 with step 2's file.

## Cause

A result stayed declared for good. And without one, it was enough that rank 0 finished.

## Fix

A save with `is_result=True` takes back the result until it is confirmed. If it never is, the job fails unless a result is declared afterwards.
A worker that missed the failed save, and has an earlier result, still counts for that one.

## Test

`test_a_job_whose_last_save_of_its_result_failed_has_not_succeeded`.

## Cost

A script that catches the error, and saves in another way, must call `declare_result()`.
