# ZeRO hides the optimizer that needs more bits

**Fixed.** It was found by reading a7a2fd91.

**How it showed.** Adafactor inside `ZeroRedundancyOptimizer` got 2 bits and not 3.

**Cause.** Widths went by the outer class's name.

**Fix.** They go by the inner one's.

**Cost.** Such a job sends the bytes that its optimizer needs.

**Test.** `test_the_width_is_that_of_the_optimizer_inside_zero`.
