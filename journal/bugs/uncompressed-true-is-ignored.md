# `RINGSUM_UNCOMPRESSED=true` is ignored

**Open.** A run that was meant as a float32 baseline is compressed, in silence.

**Found by.** A black-box check at 02a09384.

**How it showed.** With `true`, `yes`, or a `1` that a space or a carriage return follows, the tensors travelled at 2 bits. The other switches take those forms, and refuse what they cannot read.

**Cause.** `is_compression_off` compares the variable with `"1"`.

**Test.** `test_another_way_to_say_yes_turns_compression_off` is expected to fail.
