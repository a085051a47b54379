# The loader hands over a step's real batches

## The problem

With `accumulation=`, an epoch's last step may be short. `Loader` filled it with repeats, so that a flat loop could count to `accumulation`, and then tried to take the repeats out again.
It zeroed gradients in hooks, and put running statistics back, by guessing from counts of calls and passes which of them had been of repeats. It had 17 counters and flags for that.
A script that read ahead and made passes of unequal sizes was still miscounted in silence, and so were running statistics if it called a part of the model.

## The rule

`loader.steps()` gives each step as a list of real batches. There is nothing to take out, so the script may group its passes, read ahead, or repeat a step after Ctrl-C as it likes.
`tally.py` went from 252 lines to about 110, and the wrapper no longer tells the loader of forward or accumulating passes.

## Choices

**When to refuse a flat loop.** The plan was to refuse when the loader is made. But the loader cannot know then whether the script will call `steps()`. Refusing at `iter()` would forbid a look at one batch. So the flat loop's first step raises.

**A flat loop whose epochs are even** stays allowed, since the documents' examples have it. A resume inside an epoch at another size can still give it a short step. That is refused at the resume's first step, as any inexact place is. With `on_other_order="go on"`, repeats fill that step and count.

**What a short list weighs.** A worker could weigh by its number of batches, which suits a script that divides by `len(batches)`. But a script that divides by `accumulation`, as all did so far, would then be wrong in silence.
The weights stay as they were. Either script then gets what DDP would give it.

**Passes that span another optimizer's step.** After an overflow, the wrapper clears the NaNs of optimizers that only stood by, which drops their earlier passes. DDP keeps those. An earlier fix kept the NaNs, and stopped some loops for good.
Such an update is now refused under a scaler, in the first turn that has no overflow.
A wrong guess: that a non-zero `.grad` shows an earlier pass. With `zero_grad(set_to_none=False)` and compression, an optimizer that has no part in a pass still gets what earlier steps had held back, and an ordinary loop of turns was refused. Parameters that no pass has reached are now left out of that check.
