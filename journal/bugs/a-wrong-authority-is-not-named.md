# With a member of etcd down, a wrong certificate authority is named late or never

**Open.** A fix caused it.

**Found by.** An independent attempt to break the latest fixes.

**Cause.** A later failure overwrites the reason.

**Fix.** None has been tried.

**Test.** None yet.
