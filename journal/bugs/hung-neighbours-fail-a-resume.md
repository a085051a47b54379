# Three hung neighbours failed a resume

**Fixed. A fix caused it, and it was never released.**

**Found by.** An independent attempt to break the fix for [slow storage](../slow-storage.md).

**How it showed.** One worker's checkpoint was resumed by seven, of which the first three hung on its files. The other four never read, and the resume failed as overdue.

**Cause.** A member that had read no slice helped only its neighbour.

**Fix.** After a tenth of the limit, the member half way round from the reader helps too, one file at a time. Three more follow at doubling times.

**Test.** `test_a_resume_outlasts_a_host_that_hangs_with_all_the_readers`.
