# A failure inside the first copy hung a replica

**Found by.** Reading the code, and then a planted `MemoryError`.

**How it showed.** No process of the job had ended after 150 s.

**Cause.** The first process left a broadcast, and waited for the answers of those that were still in it.

**Fix.** A process that fails goes through the rest of the broadcast, and then all raise.

**Cost.** One small gather for each copy.

**Test.** `a_failure_inside_the_first_copy_ends_all_and_is_named`.
