# A folder that `cp -L` had copied in the middle of a switch could not be saved over

**Fixed.** A tester's lead, from reading.

**How it showed.** A save was stopped at a rename, and its folder copied with `cp -rL`. A merge into the copy failed with "Invalid argument", as did a whole save where folders cannot be exchanged. Nothing was lost.

**Cause.** In the copy the switch's `current` is a folder, and settling the switch read it as a link.

**Fix.** That folder is taken for the side that `current` pointed to.

**Test.** `test_a_copy_that_followed_a_switchs_links_can_be_saved_over` copies after each rename. A copy that races with a live writer was not tried.

**Cost.** None.
