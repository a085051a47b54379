# A file beside the draft is dropped

## How it showed

A function wrote `final.pt` and `final.pt.data`, as an export with external weights does. The save was confirmed and the job exited 0, without the second file.

## Cause

Only the draft's own name was moved, and the rest was deleted with its folder.

## Fix

The save fails on all, names the file, and says to save a folder.

## Test

`test_a_file_beside_the_draft_is_not_thrown_away_in_silence`.

## Cost

A function must clear away its own temporary files.
