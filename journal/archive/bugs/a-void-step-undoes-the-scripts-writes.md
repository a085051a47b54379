# A void step undid the script's own write to a buffer, and kept a pass that went round the wrapper

**Fixed.** It came with [the undoing of a void step's passes](a-void-step-moves-the-buffers.md), and was never released. The attack on that fix found it.

**How it showed.** A script that set a buffer between its forward pass and `backward()` lost that value in a void step, or in one of spare batches alone. A pass through
`model.module` before the wrapper's first counted twice in BatchNorm's statistics.

**Cause.** One moment, the wrapper's first call, was taken to divide the script's writes from the passes'.

**Fix.** A write is a pass's if it is made while the wrapper, the model or the buffer's own layer is called, which takes in a pass that activation checkpointing makes again.
Any other is the script's, and the buffer keeps what it then holds. Bytes are compared, so a write through `.data` shows. A spare batch is undone by the same code, `undoing.py`.

**Test.** In `tests/pytorch/test_small_steps.py`, `test_a_void_step_keeps_what_the_script_wrote_to_a_buffer[after]` and the three that follow it, and
`test_a_step_of_spare_batches_keeps_what_the_script_wrote_to_a_buffer`. All but the one about hooks failed without the fix.

**Cost.** In a step that may turn out void, or has a spare batch, each pass costs a clone and a comparison of the shared buffers, on their own device. From the step's first batch to its end,
but not inside the wrapper's call, the model and the layers that own such buffers have two hooks each. They do nothing under a compiler or `torch.func`.

A buffer that both a pass and the script write in one step keeps both. A write outside those calls is the script's by definition, even from a method of the model
or from a compiled part that the script calls itself: use `model.call` for those.

**Attack.** A tester of this fix found that it ended every job of nine workers or more that checkpoints a layer with buffers *selectively*, in its first step and with no fault. The hooks run only in
the second pass, and PyTorch refuses operations that the first did not make. They now run outside all dispatch modes: `test_a_layer_that_is_watched_may_be_checkpointed_selectively`.
With the hooks forced on in three workers, BatchNorm matched a plain reference: with spectral norm, with both other kinds of checkpointing, and with the layer, model or wrapper compiled, in one graph each.

Another tester ran nine workers with no fault. With selective checkpointing, also under `FlopCounterMode`, the weights had the sum that they have without it. Nothing was found.
