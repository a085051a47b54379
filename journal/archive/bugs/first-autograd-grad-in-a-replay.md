# A worker's first `torch.autograd.grad` raised in a replay

**Fixed.**

## How it showed

A worker that was behind raised `One of the differentiated Tensors appears to not have been used in the graph`.

## Cause

A replay cuts the graph at the model's outputs, until the worker has seen the script use it. A restart forgot that.

## Fix

The copy of the model now says it. For the job's very first such call, a cut keeps the graph behind it until a backward pass comes.
A `torch.autograd.grad` that misses an input goes on beyond the cut by the chain rule, and no later pass is cut.

## Test

`test_a_workers_first_autograd_grad_may_come_in_a_replay` and `test_autograd_grad_is_right_beyond_a_cut_and_a_backward_pass_lets_the_graph_go`.

## Cost

A restarted worker in such a job replays with whole backward passes, as the others do. A replay holds as much memory as a step until its backward
pass. From a process's first replay on, `torch.autograd._engine_run_backward` is wrapped.

**Attack.** A compiled model works. A compiled loss with donated buffers raised, since the pass to the cut always kept its graph. It now does so only if
asked. With `allow_unused=True` it was still kept for a second pass, so PyTorch raised. Both are cases of
`test_autograd_grad_goes_beyond_a_cut_through_a_loss_that_cannot_keep_its_graph`.

**Second attack.** `retain_graph=True` gives the right values, and an unused input still raises. A call that kept no graph raised if it had inputs on both
sides of the cut, since its first pass freed what the second needed: `test_autograd_grad_takes_inputs_from_both_sides_of_a_cut`. A call that finds all its inputs before the cut, as through a penalty on the weights or in a second derivative, lacks the part beyond it.
That is a replay's own gradient, which counts in no step.

**Both are fixed.** The first pass only served to learn which inputs were missing. A walk of the graph now tells that, and behind which cuts they lie. So each side of a cut is passed once,
and no graph is kept unasked. It costs that walk, in a replay only.

**Checked** by another, who read the last fix and ran its test on a busy machine, but tried no new script. That found nothing.
