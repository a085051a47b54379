# Removing what a listing showed freed nothing

**Fixed.**

**Found by.** A black-box check of saves and loads at 02a09384.

**How it showed.** With `remove=sorted(folder.iterdir())[:-1]`, all 30 saves stayed, and names grew until they were too long.

**Cause.** A hidden file that was named was hidden again.

**Fix.** Of the removed files, those of the newest checkpoint are hidden, and never one that is hidden already. The writer remembers which save it stands behind, and removes it when the next checkpoint begins, or that save has gone. A failed removal stops no other. See [the decision](../removals-after-an-unchecked-save.md).

**Cost.** A restart forgets what was hidden in other folders than its own saves', so it can leave one file of each series.

**Test.** `test_removing_all_that_a_listing_shows_hides_nothing_twice`
