# A declared object's scheduler was refused as undeclared

**Found by.** A model that read [the refusal of undeclared schedulers](../../bugs/undeclared-state-is-lost.md).

**How it showed.** In a unit test, a declared object that stepped a scheduler of its own raised `JobError`. Such an object may save only a count, and place the scheduler as it loads.

**Cause.** A scheduler counted as saved only if its `last_epoch` showed in the state.

**Fix.** An attribute of a declared object passes, unless that object is a module. So an object that forgets its scheduler is not noticed, as in 0.2.0.

**Cost.** None.

**Test.** `test_a_scheduler_that_loses_nothing_is_not_refused`, case `owned`.
