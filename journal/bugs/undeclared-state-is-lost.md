# State that a job has not declared is lost

**Ended:** this is now a stated limit, which DDP shares. A forgotten `LRScheduler` is still refused, now by its mark on the optimizer. See [the design](../loading-a-scripts-objects.md). What follows is from before that.

**Fixed in part, and open.**

**Found by.** A reading of 0.2.0's documents and journal.

**How it showed.** A scheduler that is not in `state=` starts again at a resume, in silence.

**Cause.** A job knows only the objects that it is given. `join` likewise does not see a change between `begin` and `finish`.

**Fix.** A new job's first update may not call the plain `step()` of an `LRScheduler` whose place shows nowhere in the state. One that is told its place, is a part of a declared object, or is an `ExponentialLR`, passes.
No resume is refused, and a drill runs on, to show what differs.

| also weighed | why it was not built |
|---|---|
| Refusing any optimizer that has `initial_lr` and no declared scheduler | It refuses sound scripts, which step theirs by `job.step`. |
| Watching in every step | A scheduler that steps by epochs would be refused after an epoch's work. |
| Saving the schedulers that are found, unasked | A script that itself steps its scheduler up to `job.step` after a restart would go twice as far, in silence. |

**Still open** for a scheduler that the first update does not step, for any other variable, and for `join`. A counter cannot be told from a cache. `ringsum drill` finds such state.

**Cost.** One pass over Python's objects, in a new job's first step. An undeclared scheduler that the script places by other means, such as a `LambdaLR` that reads `job.step`, must now be declared. So must one whose state the script copies into a declared dict.

**Test.** `test_an_undeclared_scheduler_is_refused_in_the_first_step`, `test_a_scheduler_that_loses_nothing_is_not_refused`. `test_an_undeclared_scheduler_that_steps_seldom_resumes_or_is_refused` is expected to fail.
