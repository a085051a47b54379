# Under `join`, the return from one tiny step travels as float32 for 16

**Fixed by [two accounts](../../two-accounts.md): no step's bytes depend on its size.** A fix caused it.

**Found by.** An independent attempt to break the codec's fixes.

**How it showed.** With one such step in 50, compression was 2.5x, where 0.2.0 had 5.9x.

**Cause.** One tiny step lowered the tensor's usual size, so the return was a rise. The falls also widened the tensor.

**Fix.** A lone dip of about 2,000-fold or more [does neither](../steps-of-unequal-size.md). It costs two flushes under `join`, so 3.2 bits a value with one dip in 50 steps, and nothing under PyTorch.

**Still open, under `join`.** A deep dip within 16 steps of another is followed by up to 16 float32 steps, and from then on so is each that comes within about 32 of the last.
With one dip in 10 steps that is 30 bits a value, where 712eff72 had 11 to 18, and 0.2.0 had 8 to 15 with far larger errors if the dips came at random. With one in 25, after one close pair, it is 26 for 20 and 10.
Taking each for a lone dip was not tried: a dip's flush hides the next step's size, so short gaps between bursts would pass for dips.
And as in 0.2.0, a dip's second step is a flush, and takes an ordinary step's error.

**Tests.** `widening::the_return_from_one_tiny_step_is_no_rise`. `test_under_join_the_second_of_two_tiny_steps_takes_no_old_error` and `test_under_join_frequent_tiny_steps_cost_no_more_than_8_bits` are expected to fail.
