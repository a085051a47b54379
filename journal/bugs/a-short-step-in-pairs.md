# A short step loses a real batch if its first pass takes several batches and its next takes one

**Open.** A fix caused it.

**Found by.** An independent attempt to break the latest fixes.

**Cause.** `keeps_lead` takes that loop for one that reads ahead, whatever the last full step showed.

**Fix.** None has been tried.

**Test.** None yet.
