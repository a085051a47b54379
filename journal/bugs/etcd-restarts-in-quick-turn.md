# Restarts of etcd's members under 2 s apart cast doubt on it

**Open.**

**Found by.** An independent attempt to break the latest fixes.

**Cause.** Presumably no worker has yet witnessed the first one's return.

**Fix.** None has been tried.

**Test.** None yet.
