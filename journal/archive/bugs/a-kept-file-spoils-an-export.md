# A kept file spoiled Accelerate's export

**Found by.** A comparison with stock DDP.

**How it showed.** After a restart, `load_checkpoint_in_model` found two `.index.json` files.

**Cause.** A kept file had the original's suffix. Accelerate also sorts a folder's entries by their first number, which in a draft's name was random.

**Fix.** Kept files end in their count, and the first number in their names and in drafts' is 0.

**Cost.** Files that 0.2.0 has kept have their old names.

**Test.** `test_kept_files_and_drafts_match_no_pattern_by_which_frameworks_find_a_save`.
