# A drill passes undeclared patience

**Fixed.**

**Found by.** An independent trial of the operator's tools, on real processes.

**How it showed.** The drill passes a script whose counter for early stopping is not declared.

**Cause.** For a job that ended early, the drill stopped the resume at that step itself.

**Fix.** It keeps its first limit, so the resume must end by itself.

**Cost.** None.

**Test.** `test_an_undeclared_counter_that_only_stops_the_job_is_found`.
