# `weigh()` held for only one summed pass

**Found by.** A comparison with plain PyTorch.

**How it showed.** A worker gave the weight 0 once, and made two summed passes on a dummy batch. The second counted, and the gradient was 52% off.

**Cause.** The weight was cleared after each sum.

**Fix.** It holds while `.grad` keeps the averages and no optimizer has stepped. A later pass that has no weight anywhere used to clear the earlier ones, and now raises.

**Test.** `test_a_weight_holds_for_all_the_passes_of_its_step_and_no_longer`.

**Cost.** A script that relied on the weight going back to 1 within a step must say `weigh(1)`.
