# A residual of norm 0 was written off

**How it showed.** Once in the check of the promises. A worker was frozen, a second process took its name, and their machine was cut off
until the name had been written off. Both then came back at once. Three rings followed within 0.3 s, and the last listed a
write-off of norm 0. Every sum and model was right.

**Cause.** Not found. The logs suggest that each process was admitted in turn, and that the second could not show the first's residual.

**Fix.** **Open.** None has been tried.

**Test.** None: it has not been reproduced.

**Cost.** None.
