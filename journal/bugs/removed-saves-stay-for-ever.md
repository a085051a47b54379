# Removed saves stayed for ever

**Fixed.**

**Found by.** A black-box check of saves and loads at 02a09384.

**How it showed.** With a folder for each save, all 20 stayed on the disk, hidden.

**Cause.** Hidden files were looked for only in the folders that the next call named.

**Fix.** Of the removed files, those of the newest checkpoint are hidden, and never one that is hidden already. The writer remembers which save it stands behind, and removes it when the next checkpoint begins, or that save has gone. A failed removal stops no other. See [the decision](../removals-after-an-unchecked-save.md).

**Cost.** A restart forgets what was hidden in other folders than its own saves', so it can leave one file of each series.

**Test.** `test_a_removal_frees_its_room_though_each_save_has_a_folder`
