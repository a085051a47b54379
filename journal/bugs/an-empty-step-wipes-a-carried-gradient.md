# A step with no gradient wiped what a script had accumulated without `no_sync()`

**Fixed.**

**How it showed.** A tester suspected it from reading. A script with a `Loader` updated after every second `backward()`. Rank 0 of six died in the second, which made
that step void. The 48 samples of the first had been reported as counted, and moved no weight. The job exited 0. So it went on three workers, when the only one with a batch died.

**Cause.** Such a script leaves the last average in `.grad`, and the next step sums it again. A step that nobody had a gradient for set `.grad` to zero, and held the update back.

**Fix.** If no optimizer has applied the last step, `carrying.py` copies `.grad` before the next pass adds to it. A step with no gradient leaves that in `.grad`, and its update is made.
A joiner is given it with the model. It is also what is left when a short step's repeats are taken back, which used to wipe it on that worker with no fault.

**Test.** `test_a_step_with_no_gradient_keeps_what_was_accumulated_without_no_sync` and `test_a_short_step_keeps_what_was_accumulated_without_no_sync`, in `tests/pytorch/test_framework_state.py`.

**Cost.** In each step that carries a gradient over, a copy of it in the host's memory, 4.8 GB for the reference job, and as much more in a joiner's copy. A script that has once left a step
unapplied keeps a second hook on each parameter. Others pay nothing.

**What is left.** A sharded replica is not covered. It has no `Loader`, and so no void step, but a step in which all give `weigh(0)` wipes what was carried. No fix has been tried: FSDP calls no hook
before it adds to a shard, and a joiner would need each process's copy. `test_a_replicas_step_of_no_weight_keeps_what_was_accumulated[sharded]` is expected to fail.

**Attacked.** It held through restarts, a pause and a copy. Two things broke, each when a kill made a step void. `model.replay()` kept a skipped gradient that the script
cleared just afterwards, and the void step applied it, which was not so before this fix. And with two optimizers, of which only one accumulates, that one's gradient was still wiped.

The first is fixed: if nothing is replayed, the pass looks at `.grad` again (`test_a_void_step_revives_no_gradient_that_was_cleared_after_replay`).
The second is open: `test_a_void_step_keeps_what_one_of_two_optimizers_had_accumulated` is expected to fail.

**The attempt at two optimizers.** `Carrying` kept the gradients of every optimizer in `yet_to_update`, and `Guard` held back only the optimizers that had nothing kept. That test then passed, and
so did a plain GAN. But a GAN always has a stale gradient in such an optimizer, and two that are right today went wrong in a step of no weight:

- One that calls `torch.autograd.grad` on a parameter before `zero_grad()`, as for an adaptive loss weight. That runs the hook too early, and all workers silently applied the generator's last gradient twice.
- One that clears under `if not model.replay():`. The worker that replayed applied the critic's stale gradient, which the others had cleared, and raised `Diverged`.

So it was not kept. The `GAN` cases of `test_an_empty_step_revives_no_gradient_that_is_cleared_late` guard against both.

**Also open: the same two habits with one optimizer,** straight after a step that the script skipped. The attempt brought them to light, and they come of the first fix above. The `skip` cases of that test
are expected to fail. No fix has been tried, and the old bug needed no such habit, so that fix stays.

**What is left to try.** Look at `.grad` again after a pass that added nothing to it. A worker that replays cannot see what the others cleared, so the step itself must say which optimizers carried
something, even if it has no member. With both, the attempt may hold.
