# A buffer that started large lost its new value

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** A running minimum of 1e9 that was set to 3.5 became 0.

**Cause.** The change travels as one float32.

**Fix.** A fall by over 10,000 times from a first value of a million or more is refused, with the advice to start at infinity. Summing it exactly
needs more tensors in the ring, which stored codec states do not have.

**Cost.** Such a script must change one line.

**Test.** `test_a_buffer_whose_start_would_swallow_its_new_value_is_refused`.
