# A whole job's death leaves a merge half done

## How it showed

A lone writer was stopped between two renames of a save with `merge=True`. The folder then held one file of each save.

## Cause

The entries are renamed one by one, since the folder may be a mount or hold files that are in use. Only a next writer completes them.

## Fix

**Open**, and not tried. The missing entries are still in the hidden draft, so a later start could complete the merge.

## Test

`test_a_job_that_is_killed_in_a_merge_leaves_one_whole_save`, expected to fail.

## Cost

None.
