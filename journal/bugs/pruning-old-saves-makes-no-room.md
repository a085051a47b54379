# Pruning old saves made no room

**Fixed.**

**Found by.** A black-box check of saves and loads at 02a09384.

**How it showed.** `collectives.remove` reported four saves gone and freed nothing, so later saves failed.

**Cause.** After an unchecked save, every removed file was hidden.

**Fix.** Of the removed files, those of the newest checkpoint are hidden, and never one that is hidden already. The writer remembers which save it stands behind, and removes it when the next checkpoint begins, or that save has gone. A failed removal stops no other. See [the decision](../removals-after-an-unchecked-save.md).

**Cost.** A restart forgets what was hidden in other folders than its own saves', so it can leave one file of each series.

**Test.** `test_a_removal_of_many_saves_keeps_only_the_newest`
