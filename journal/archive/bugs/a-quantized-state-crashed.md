# A quantized tensor in the state crashed the worker

**Found by.** An attempt to break an earlier fix.

**How it showed.** A segmentation fault, with no message.

**Cause.** Its memory was viewed as bytes.

**Fix.** It travels as its integers and scales. Nested tensors, and those of under 8 bits, are refused when the `Job` is made.

**Cost.** A header may have a new kind of tensor.

**Test.** `test_a_quantized_tensor_comes_back_with_its_scales`.
