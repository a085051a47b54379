# With `save_on_exception`, an error in one rank's loader leaves all of Lightning's ranks waiting

**Open.**

**Found by.** An independent attempt to break the latest fixes.

**Cause.** By reading, that rank saves alone while the others await its gradient.

**Fix.** None has been tried.

**Test.** None yet.
