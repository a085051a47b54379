# `RINGSUM_UNCOMPRESSED=true` is ignored

**Fixed.** A run that was meant as a float32 baseline was compressed, in silence.

**Found by.** A black-box check at 02a09384.

**How it showed.** With `true`, `yes`, or a `1` that a space or a carriage return follows, the tensors travelled at 2 bits. The other switches take those forms, and refuse what they cannot read.

**Cause.** `is_compression_off` compared the variable with `"1"`.

**Fix.** It is read as the other switches are.

**Cost.** None.

**Test.** `test_another_way_to_say_yes_turns_compression_off` and `test_a_value_that_is_neither_yes_nor_no_is_refused`
