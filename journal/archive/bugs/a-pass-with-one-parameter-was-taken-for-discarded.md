# A pass that used one parameter was taken for discarded

**Fixed.** A tester's comparison of the wrapper with DDP found it.

**How it showed.** With dropped layers, `zero_grad(set_to_none=False)` and accumulation without `no_sync()`, the log said that a step was discarded, and residuals were written off. After a last flush the weights were 0.2 from DDP's, relatively. They are now 1e-7 from them.

**Cause.** `Discards` looks after autograd has added to one `.grad`, so it judges by the others. If the last pass had used only that parameter, they were all zeros, as if cleared.

**Fix.** `Accumulation` has looked before autograd added anything. What it found uncleared is not discarded.

**Cost.** One comparison of sets in an accumulating pass, which was not timed. It spares a read of the gradients.

**Test.** `test_a_pass_with_one_parameter_is_discarded_only_if_it_is_cleared`.
