# Moments kept a precision that their parameters had left

**Found by.** A resume of a bfloat16 job in float32.

**How it showed.** The launch was let in, and AdamW raised about dtypes, with advice to mend the script.

**Cause.** The load undid PyTorch's cast of the moments, to keep float32 moments of bfloat16 weights, also when the weights had been cast.

**Fix.** A moment that had its parameter's saved type takes the new one. Counts and other moments keep theirs.

**Test.** `test_moments_follow_their_parameters_into_another_precision`.

**Cost.** None.
