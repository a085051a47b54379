# An iterator that is held from before training lets a look between epochs keep the old order

**Open.** A tester of the fix for a second look found it, with two processes. That fix caused it.

**How it showed.** Both workers kept `it = iter(loader); next(it)` from before training, and one took `next(iter(loader))` after each epoch. The stream had a `set_epoch` and showed no `epoch`.
Epochs had 24, 16 and 19 of 24 samples, and both exited 0. They had all 24 before that fix, and without either look.

**Cause.** `_open_iterators` counts the held one for ever, so `forget_look` takes every later look's pass to be in use.

**Fix.** None. By reasoning, count only the iterators that began in this epoch.

**Test.** `test_a_look_between_epochs_leaves_a_stream_its_order_after_a_held_one[True]`, which is expected to fail.
