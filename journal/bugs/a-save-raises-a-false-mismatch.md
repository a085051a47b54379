# A save raised `CallMismatch` on workers that had all called it

**How it showed.** Once in the check of the promises, under Accelerate with `min_workers=2` of 4, in a ring that skips. One worker was
evicted and replaying. In one save the writer froze and its successor was killed, which left one member, newly restarted. It wrote a
draft, and then all three live workers raised "called a save ... (draft) where the others made no call". Their restarts resumed
from the last checkpoint.

**Cause.** The draft's stage was answered with no part at all, which `Collectives._check_kind` takes for a mismatch. Why it had none is
not known. The writer may not have counted as level, and the evicted workers' calls may have had it answered while it wrote.

**Fix.** **Open.** None has been tried.

**Test.** None. A skipped worker that saves alone, after all that counted have died, does not show it.

**Cost.** None.
