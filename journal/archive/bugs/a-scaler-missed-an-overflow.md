# A scaler missed an overflow

**Now.** Ended by [the rule for a step's batches](../../a-steps-real-batches.md): an update whose passes span another optimizer's step is refused.

**Found by.** Reading the code, and then a test of each case.

**How it showed.** With several summed passes, an early overflow in a parameter of no optimizer left a step of only the later passes. Under the hook, with bucket views on a device, `nan_to_num` gave an update from zeros.

**Cause.** The next pass cleared the NaNs that make a scaler skip. The hook guarded the optimizer only if there was no scaler.

**Fix.** If no optimizer has the parameter that overflowed, the NaNs stay until the script clears one. The hook always guards.

**Cost.** The second script now raises `BadInput`, as under the wrapper.

**Still open.** If one optimizer steps after each pass and overflows, another that accumulates is applied without the passes up to that one. `test_one_optimizers_overflow_leaves_another_all_its_passes_or_none` is expected to fail.

A fix gave that optimizer NaN after every later pass, until the script was seen to clear it. It was undone, since it [stopped some loops for good](an-overflow-stopped-training-for-good.md).
The NaNs could instead stay in `.grad` until the next summed pass. But a worker whose own `no_sync()` pass had overflowed would take its NaNs for those, and decide otherwise than the rest.

**Test.** `test_an_early_overflow_in_a_parameter_of_no_optimizer_skips_the_whole_step` and `a_scaler_does_not_apply_zeros_that_stand_for_an_overflow`.
