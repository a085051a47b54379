# Outside `ringsum run`, a spawned rank's restart sums its first lockstep job with the others' second

**Open.**

**Found by.** An independent attempt to break the latest fixes.

**Cause.** A spawned lockstep rank fits any job, even if its process has finished one.

**Fix.** None has been tried.

**Test.** None yet.
