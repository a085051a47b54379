# A save is lost with its writer

## How it showed

Rank 0 was killed while the recipe wrote `epoch-3.pt`, its best epoch. Nobody else wrote it, `best-valid-loss.pt` stayed an earlier epoch than the
counters named, and all exited 0. `decode.py`, which counted the files, then took the wrong one for the last.

## Cause

Nobody confirmed a write, so the others could not know that it had not happened.

## Fix

A [save](a-stalled-writer-spoils-a-newer-checkpoint.md) returns only when all have agreed that the file is in place. If the writer is lost the next one starts
again, and if the disk refuses, all raise `SaveFailed`. Old files go only after that, by names that most workers gave. The recipe saves so, its best
model first, and `decode.py` reads the last epoch from the names.

The script that showed the bug kills the writer by its draft's name, so a copy was given the new name. It also requires that the kill took place.

## Test

`test_a_writer_that_is_lost_at_any_point_and_wakes_later_changes_nothing`, `test_a_write_that_fails_raises_on_all_and_leaves_the_old_files` and
`test_a_job_survives_a_writer_that_is_frozen_and_one_that_is_killed`.

## Cost

A lost writer's work is done again. A writer that is alive and takes longer than `collectives.timeout`, 30 minutes, raises on all, and its draft is kept.

## Attack

A save before `join`, and one in which all got a SIGTERM that they handle, came out right. So did workers with a folder each, though the result is then only on the
writer's host, and rank 0's keeps an older checkpoint. **Found and fixed:** [a collective in the function](a-collective-in-a-save-loops.md), and
[a file beside the draft](a-file-beside-the-draft-is-dropped.md). **Fixed since:** [another save after an interrupted one](an-interrupted-save-must-be-repeated.md).
