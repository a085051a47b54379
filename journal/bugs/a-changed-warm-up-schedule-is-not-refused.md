# A changed schedule of transformers' was not refused

**Fixed.**

**Found by.** A black-box check of saves and loads at 02a09384.

**How it showed.** A linear schedule whose length came from `WORLD_SIZE` was resumed on more workers. It trained 51 of 52 steps at a rate of 0, and exited with 0.

**Cause.** Such a schedule is a `LambdaLR` over a `functools.partial`, whose arguments are not in `state_dict()`.

**Fix.** The numbers in each `partial` are saved and compared like any other setting of a scheduler. Calling the function at a few steps was rejected: the guide does not compare code, and the function may have effects.

**Cost.** A checkpoint of 0.3.0 has no such numbers, so its first resume cannot compare them.

**Test.** `test_a_change_whose_rates_cannot_be_told_is_refused_before_any_step`, case "the length of transformers' schedule".
