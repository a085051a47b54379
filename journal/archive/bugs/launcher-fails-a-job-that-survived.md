# `ringsum run` reported a job as failed that had survived a worker's loss, and saved

## How it showed

By reading, and in `restart_as_the_job_ends`.

## Cause

It went by the workers' exit codes alone.

## Fix

Workers whose `finish` finds that the job has succeeded write down who finished. If all of those then exit 0, and nobody exits 70,
so does the launcher.

## Test

`tests/test_launcher_endings.py`: `test_the_exit_code_is_the_jobs_own_verdict`.

## Cost

Exit 0 no longer means that no worker was lost. The log says so.

## Attack

This fix [made two failed jobs exit 0](launcher-excuses-what-the-others-cannot-know.md). Both are mended.
