# A load that zeroed first lost the saved values

**Found by.** A reading of the code, and then a comparison with an unbroken job.

**How it showed.** A meter's `load_state_dict` reset it, and then added the saved total. It ended at 9, for 21.

**Cause.** It was handed its own tensor.

**Fix.** A load that changes what it was handed is repeated with separate copies. That covers a layer's own `_load_from_state_dict`, but no hook that is registered on a module.

**Cost.** See [the design](../../loading-a-scripts-objects.md).

**Test.** `test_an_object_goes_on_after_a_load_as_if_unbroken`, cases `Zeroing` and `ZeroingLayer`.
