# A scaler missed an overflow

**Found by.** Reading the code, and then a test of each case.

**How it showed.** With several summed passes, an early overflow in a parameter of no optimizer left a step of only the later passes. Under the hook, with bucket views on a device, `nan_to_num` gave an update from zeros.

**Cause.** The next pass cleared the NaNs that make a scaler skip. The hook guarded the optimizer only if there was no scaler.

**Fix.** If no optimizer has the parameter that overflowed, the NaNs stay until the script clears one. The hook always guards.

**Cost.** The second script now raises `BadInput`, as under the wrapper.

**With several optimizers.** If one stepped after each pass and overflowed, another that accumulated was applied without the passes up to that one.
After a refusal the workers now gather which optimizers had gradients. Each of those gets NaN after every later pass, until the script clears it, so its scaler skips it. The others go on.
Leaving the NaNs in `.grad` would be simpler, but they would be sent, and an optimizer that is not yet in use would then have every step refused.
That costs one collective for each overflow, and with a scaler and several optimizers a look at every parameter in each pass.

**Test.** `test_one_optimizers_overflow_leaves_another_all_its_passes_or_none`, `test_an_optimizer_that_lost_one_workers_pass_skips_alone`, `test_an_early_overflow_in_a_parameter_of_no_optimizer_skips_the_whole_step` and `a_scaler_does_not_apply_zeros_that_stand_for_an_overflow`.
