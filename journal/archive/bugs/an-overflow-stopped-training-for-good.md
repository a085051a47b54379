# One overflow stopped a loop with several optimizers for good

**Found by.** An independent attempt to break the latest fixes, which ran eight loops under a `GradScaler` beside stock PyTorch.

**How it showed.** After one overflow in turn 3 of 20, the scaler skipped every later update, and its scale fell to 0.5. Nothing raised. 0.2.0 lost one update.
It took a GAN that freezes each network in turn, or a loop that calls `autograd.grad` before `zero_grad`, as for VQGAN's adaptive weight.

**Cause.** Two [fixes for missed overflows](a-scaler-missed-an-overflow.md).

- The NaNs that stand for an overflow were kept if no optimizer had the parameter that overflowed. A frozen parameter counted as one of no optimizer, so each network's NaNs had the other's pass refused.
- An optimizer got NaN after each pass until the script had cleared that. But `autograd.grad` made ringsum clear it first, so the script was never seen to.

**Fix.** A frozen parameter counts as its optimizer's. The second fix is undone.

**Cost.** Its bug is open again: one update can lack some of its passes.

**Test.** `tests/pytorch/test_training_after_overflows.py`.
