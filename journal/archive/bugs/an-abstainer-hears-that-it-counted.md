# A caller that abstained hears that its gradient has counted

**Fixed.**

**Found by.** An independent check of a record of real processes under faults, once. A second check repeated it.

**How it showed.** A worker abstained, was paused once its part had left, and came back by a copy. It got `StaleGradient` with `counted` true, though the step's members did not list it.

**Cause.** `counted` said whether the attempt had committed, whatever the caller had put in it.

**Fix.** A worker also remembers whether that attempt had a gradient of its own.

**Test.** `a_caller_that_abstained_is_not_told_that_its_gradient_has_counted`.
