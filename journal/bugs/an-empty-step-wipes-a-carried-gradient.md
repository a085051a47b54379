# A step with no gradient wiped what a script had accumulated without `no_sync()`

**Fixed.**

**How it showed.** A tester suspected it from reading. A script with a `Loader` updated after every second `backward()`. Rank 0 of six died in the second, which made
that step void. The 48 samples of the first had been reported as counted, and moved no weight. The job exited 0. So it went on three workers, when the only one with a batch died.

**Cause.** Such a script leaves the last average in `.grad`, and the next step sums it again. A step that nobody had a gradient for set `.grad` to zero, and held the update back.

**Fix.** If no optimizer has applied the last step, `carrying.py` copies `.grad` before the next pass adds to it. A step with no gradient leaves that in `.grad`, and its update is made.
A joiner is given it with the model. It is also what is left when a short step's repeats are taken back, which used to wipe it on that worker with no fault.

**Test.** `test_a_step_with_no_gradient_keeps_what_was_accumulated_without_no_sync` and `test_a_short_step_keeps_what_was_accumulated_without_no_sync`, in `tests/pytorch/test_framework_state.py`.

**Cost.** In each step that carries a gradient over, a copy of it in the host's memory, 4.8 GB for the reference job, and as much more in a joiner's copy. A script that has once left a step
unapplied keeps a second hook on each parameter. Others pay nothing. A sharded replica is not covered: it has no `Loader`, and so no void step.
