# A load made two swapped tensors alike

**Found by.** An attempt to break an earlier fix.

**How it showed.** An object swapped two modules, and loaded by copying. It resumed with (6, 6), for (6, 4).

**Cause.** Each saved tensor lay in the other's memory, so the first copy destroyed the second's source.

**Fix.** A load that changes what it was handed is repeated with separate copies.

**Cost.** See [the design](../../loading-a-scripts-objects.md).

**Test.** `test_an_object_goes_on_after_a_load_as_if_unbroken`, case `SwappingAndCopying`.
