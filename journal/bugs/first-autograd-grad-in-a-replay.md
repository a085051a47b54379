# A worker's first `torch.autograd.grad` raises in a replay

**Fixed** for a worker that has had a copy since the job's first such call. **Open** otherwise.

## How it showed

A worker that was behind raised `One of the differentiated Tensors appears to not have been used in the graph`.

## Cause

A replay cuts the graph at the model's outputs, until the worker has seen the script use it. A restart forgot that.

## Fix

The copy of the model now says it. Left to try: keep the graph in a replay, and stop only `backward()` at the outputs, which costs a replay time and memory.

## Test

`test_a_workers_first_autograd_grad_may_come_in_a_replay`, whose case `False` is expected to fail.

## Cost

A restarted worker in such a job replays with whole backward passes, as the others do.
