# A resume trained on changed files

**Ended:** the job now compares the script's `ids=` and `version=`, and checks a stream's `min_items=`. See [the design](../../comparing-data.md). What follows is from before that.

**Fixed in part, and open.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** With 60 of 200 files reordered, 14 items counted twice and 14 never.

**Cause.** Six items were compared, and most had to differ. A list of paths was not read at all.

**Fix.** From 12 to 32 items are read, also through the `collate` of a list, and one that differs is enough. Floats are compared with a tolerance,
since one digest in a thousand would lie at a rounding's edge. **Still open:** a change to a few files that are not among those, or to a stream's
other shards. Only reading all would show it, and that may take days, so it needs `version=`. `test_one_changed_file_is_refused` is its expected
failure.

**Cost.** Up to 3 s more for each dataset at a launch. A changed `collate` may now need `RINGSUM_ACCEPT=data.sample`.

**Test.** `test_files_of_which_a_sixth_have_changed_are_refused`.
