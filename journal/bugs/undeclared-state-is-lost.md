# State that a job has not declared is lost

**Open.**

**Found by.** A reading of 0.2.0's documents and journal.

**How it showed.** A scheduler that is not in `state=` starts again at a resume, in silence.

**Cause.** A job knows only the objects that it is given. `join` likewise does not see a change between `begin` and `finish`.

**Tried.** Nothing was built. Refusing an optimizer that has `initial_lr` and no declared scheduler would also refuse sound scripts, which step theirs by `job.step`. `ringsum drill` finds such state.

**Test.** `test_a_scheduler_that_is_not_declared_resumes_or_is_refused` is expected to fail.
