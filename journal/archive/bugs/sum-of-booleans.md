# Sums of flags and small integers were wrong

## How it showed

`collective_sum_of_booleans`: three times True was 1, and the mean of three `uint8` 200s was 29.3.

## Cause

The parts were added in the caller's own type.

## Fix

Sums widen as `np.sum` does, float16 to float32, and means are made in float64.

## Test

`tests/test_small_numbers_and_limits.py`: `test_flags_and_small_numbers_are_summed_without_wrapping`.

## Cost

The sum of such values has a wider type.

## Attack

`int8`, `int32` near its limit, an empty array, and means of flags, of large `float16` and of 2^62
were all right.
