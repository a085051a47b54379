# A subfolder stopped retention

**Found by.** A review of the storage code, with a script on real jobs.

**How it showed.** With `decoded/` inside one thinned checkpoint, 99 others stayed.

**Cause.** The sweep gave up at its first error.

**Fix.** A subfolder is left alone. A removal that fails stops no other, and the run tries it again at its next save.

**Cost.** None.

**Test.** `test_a_removal_that_fails_stops_no_other_and_is_tried_again`.
