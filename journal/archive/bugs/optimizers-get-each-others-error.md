# Optimizers that share weights get each other's error

**Fixed.** An independent comparison with float32, on real processes, found it at a7a2fd91.

**How it showed.** Two losses took turns in a `Job`, with a shared encoder. The smaller one ended 8.7% above float32's.

**Cause.** A shared parameter has one residual, so one turn's error and holdback went to the other's optimizer.

**Fix.** A parameter of several optimizers travels at 8 bits from the first step. [Widening](../widening.md) alone left 1.1%, probably since Adam's second moment remembers the first few steps.

**Cost.** Four times the bytes for those parameters, even if the losses are of one size.

**Test.** `test_a_parameter_of_two_optimizers_gets_8_bits_unless_the_script_has_chosen`.
