# A gradient that was moved to shared memory was used after it was freed

**Fixed.**

## How it showed

After `queue.put(p.grad)` or `model.share_memory()`, workers died of SIGSEGV, or applied an old
gradient in every other step and exited 0.

## Cause

Sharing moves a storage to new memory and frees the old, whoever holds its tensors. `HostBridge`
kept an array of the old memory and had later averages decoded into it. The same held for a gradient
that the ring was still reading, if a hook or a queue's thread shared it during the backward pass.

## Fix

A buffer that has moved is never used again. Every array that `as_array` makes keeps its memory
alive: ringsum wraps PyTorch's two methods that move a storage, and takes a share in the old memory
first. Where PyTorch cannot give one, as for a gradient made by `from_numpy`, the move is refused
while the ring reads it. A `.grad` in shared memory stays there, as under DDP.

A snapshot's buffers keep their memory in the same way. The other holders of an address were read:
the device's staging and upload queue, the hook's results and a replica's sums are never given to
the script.

## Test

`tests/pytorch/test_shared_gradients.py`.

## Cost

A lock and a weak reference for each gradient in each step, on the CPU. Importing `ringsum.torch`
wraps two private methods of `torch.UntypedStorage`.

## Attack

**Found and fixed:** a tensor that is shared already moves once more if the script changes PyTorch's
sharing strategy, and an array of it was left with unmapped memory. ringsum now first swaps a copy
into the storage, and keeps the old mapping. On a PyTorch that cannot swap, that move is refused
while the ring reads it. Tests: `test_an_array_keeps_shared_memory_that_is_shared_again_in_another_way`
and the one after it.

Then ten kinds of storage were each lent and shared four times, in alternating ways: plain, ringsum's own
pages, a view, a lazy clone, `from_file` shared and private, already shared in either way, `from_numpy` and a
mapped checkpoint. Every array kept its values. The last two refuse the move while they are lent.
