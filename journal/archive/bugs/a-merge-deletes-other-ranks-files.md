# A merge into a new folder deleted other ranks' files

**Found by.** A comparison with the stock frameworks.

**How it showed.** Each rank called `save_model("final")` and then wrote its predictions there. Rank 1's were gone.

**Cause.** The folder was absent when the save began, so the save replaced it whole.

**Fix.** The save decides as it publishes, by a rename that fails if the folder holds anything.

**Cost.** None.

**Test.** `test_a_merge_into_a_new_folder_leaves_what_others_put_there_meanwhile`.
