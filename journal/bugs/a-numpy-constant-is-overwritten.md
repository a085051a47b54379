# A resume overwrites a constant array that the state names through `torch.from_numpy`

**Open.**

**Found by.** An independent attempt to break the latest fixes.

**Cause.** Its storage is freed while the array lives, so it passes for no constant.

**Fix.** None has been tried.

**Test.** None yet.
