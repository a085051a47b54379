# A step with no gradient wiped what a script had accumulated without `no_sync()`

**Fixed**. **Given up** for a carried gradient that is scaled between two passes.

**How it showed.** A tester suspected it from reading. A script with a `Loader` updated after every second `backward()`. Rank 0 of six died in the second, which made
that step void. The 48 samples of the first had been reported as counted, and moved no weight. The job exited 0. So it went on three workers, when the only one with a batch died.

**Cause.** Such a script leaves the last average in `.grad`, and the next step sums it again. A step that nobody had a gradient for set `.grad` to zero, and held the update back.

**Fix.** If no optimizer has applied the last step, `carrying.py` copies `.grad` before the next pass adds to it. A step with no gradient leaves that in `.grad`, and its update is made.
A joiner is given it with the model. It is also what is left when a short step's repeats are taken back, which used to wipe it on that worker with no fault.

**Test.** `test_a_step_with_no_gradient_keeps_what_was_accumulated_without_no_sync` and `test_a_short_step_keeps_what_was_accumulated_without_no_sync`, in `tests/pytorch/test_framework_state.py`.

**Cost.** In each step that carries a gradient over, a copy of it in the host's memory, 4.8 GB for the reference job, and as much more in a joiner's copy. A script that has once left a step
unapplied keeps a second hook on each parameter. Others pay nothing.

**Attacked.** It held through restarts, a pause and a copy. Two things broke, each when a kill made a step void. `model.replay()` kept a skipped gradient that the script
cleared just afterwards, and the void step applied it, which was not so before this fix. And with two optimizers, of which only one accumulates, that one's gradient was still wiped.

The first was fixed by looking at `.grad` again (`test_a_void_step_revives_no_gradient_that_was_cleared_after_replay`). A first attempt at the second was undone, since two GANs
then applied a stale gradient. The same two habits already did that with one optimizer, straight after a step that the script had skipped:

- `torch.autograd.grad` of a parameter before `zero_grad()` ran the hook too early, and all workers applied the skipped gradient.
- With `zero_grad()` under `if not model.replay():`, a worker that replayed the empty step applied what the others had cleared, and raised `Diverged`.

## The second fix

- The copy is made again at each pass's start, until a pass has added to `.grad`. After that, what the script clears is dropped from it.
- `replay()` does not guess what the script's pass would have cleared. It returns false for a step with no gradient, and that pass then replays it.
- With those two, the undone attempt holds. The gradients of each optimizer that has not been called are kept, and `Guard` holds back the optimizers that have none.
  Under ZeRO all processes keep the same ones, since a joiner's copy takes its first bytes from one of them.
- A sharded replica lost what it had carried to a step in which all gave `weigh(0)`. FSDP calls no hook of a shard's before it adds to it, so the hook is on the outputs of each sharded layer. Each process keeps its own shard.

**Tests.** `test_an_empty_step_revives_no_gradient_that_is_cleared_late`, `test_a_void_step_keeps_what_one_of_two_optimizers_had_accumulated` and
`test_a_replicas_step_of_no_weight_keeps_what_was_accumulated[sharded]` were expected to fail. New are `tests/pytorch/test_carrying.py` and the case `a_restart_is_given_the_shards_that_were_accumulated`.
Two optimizers at different rates also came through a restart under ZeRO, FSDP and `torch.compile`, by hand and on a CPU.

**Cost.** A script that calls its optimizers in turn now has the second hook too. It pays for the copy while an idle optimizer's `.grad` holds anything, as in a GAN with several passes for its critic that clears only before a pass.
Each `torch.autograd.grad` of a parameter repeats the copy. By reading, a worker that alone clears a carried gradient inside an empty step now raises `Diverged`, where it was given the gradient back.

**Given up:** a script that changes a carried gradient in place between two passes of an empty step, other than by clearing it, gets it back unchanged. No fix is possible: with 1 carried and 5 added, `mul_(0.5)` and `clamp_(max=3)`
both leave 3, and need 0.5 and 1. The case `halved between` in `test_carrying.py` is expected to fail.

**Not covered,** by reading: a sharded model whose layers' outputs are all in objects that PyTorch cannot flatten. It loses what it carried to a step of no weight, as before.

**The second fix was attacked** by another, with real processes. GANs held through a restart, a pause, a copy and `replay()`, with steps of no weight, and through a restart under FSDP, ZeRO and Fabric. Three things broke.
A void step held back an optimizer of master copies, so 24 of 28 samples never trained, which was not so before. In a script that goes round the wrapper, with several passes to a turn, a restart
had no hooks in its first turn, and raised `Diverged` if a later pass of it had no weight. And if such a script called every optimizer by each turn's end, nobody had hooks, so it lost what it carried, as before.

The first is fixed: such an optimizer now steps if anything was carried (`test_it_does_not_hold_back_an_optimizer_of_master_copies`).
So are the other two, from the second turn on. That the script carries is now noted at each pass, and travels in a copy: `test_a_script_that_goes_round_the_wrapper_keeps_what_it_carries_within_a_turn`.

**The first turn of such a script**, which nothing has yet shown to carry, is fixed too. A script that has not called the wrapper gets the hooks at its first step. They copy nothing unless some optimizer has yet to apply the last step.
That test's case `[0]` was expected to fail. It costs such a script one Python call for each parameter in each pass, and a copy if it calls `torch.autograd.grad` between `backward()` and its update.

**Attacked again.** Another tester ran two optimizers through the wrapper and round it, with `requires_grad` toggled and with accumulation, each with and without a restart, and found nothing. The change for master copies was only read.

**The first turn's hooks were attacked.** A tester of that fix ran scripts that go round the wrapper, each with a restart: compiled, with `torch.autograd.grad` before the update, with the model copied and pickled in each step,
and as replicas with FSDP, ZeRO or neither. Each ended with the same weights as before the fix.
