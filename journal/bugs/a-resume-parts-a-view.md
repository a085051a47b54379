# A resume parts a view

**Open.**

**Found by.** A reading of the journal of 0.3.0.

**How it shows.** A task puts a tensor and a view of it into the state, and the job resumes before anything writes to either. Later writes reach only one.

**Cause.** The header records ties of whole parts, and no views. See [the earlier fix](../archive/bugs/a-load-parts-a-list-under-two-keys.md).

**Fix.** None was tried. The header could record the sharing.

**Test.** `test_a_view_that_nothing_has_written_yet_still_shares_after_a_load` is expected to fail.
