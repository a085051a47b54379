# `StaleGradient` said that a gradient had not counted, when it had

**How it showed.** A worker was cut off after its gradient had left, and was later given a copy. It sent the batch
again, which counted twice (`stale_gradient_has_counted`).

**Cause.** The error had one text. The step that would have told the caller was skipped by the copy.

**Fix.** A member remembers the last attempt that had its whole gradient, and learns its fate from the commit or from
its entry in the next view. `StaleGradient` says it, and has it as `counted`, which is `None` if the view has written
the worker off. The step itself cannot be returned, since its sums are gone. A copy of the reproducer was adapted to go
on to the next batch if `counted` is true; the original sends it again whatever it is told.

**Test.** The simulator holds every `StaleGradient` to the committed sum. Random schedules do not reach one that had
counted, so `a_stale_gradient_that_has_counted_is_said_to_have` has a script, and `scripts/plant-bugs` the old answer.

**Cost.** A script that repeats a batch after `StaleGradient` must look at `counted`.

**Attack.** The unadapted reproducer still says BAD on the merged code, since it sends the batch again whatever it is told. The script is wrong
there, and not the system. It asks that the worker not be told "did not count", and the worker is told "its gradient has counted, so go on to the next
batch". With `batch += bool(error.counted)` it says OK. As written it could pass only if the call returned the step, whose sums its `history=0` has
the members drop. A second attack found [another way to lose the word](a-later-step-hides-that-a-gradient-counted.md), which is fixed.

A third person ran both, and agrees. The script ignores `counted` and sends a batch again that it was told had counted, which ringsum cannot tell from
a new one. Adapted, it says OK and all three workers finish. Its OK as written, for a while, meant only that w2 had been left out of the job.
