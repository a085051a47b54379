# A load unties a tensor that an object has under two keys

**Found by.** An attempt to break an earlier fix.

**How it showed.** After a resume, a change to one no longer showed in the other.

**Cause.** Only one key was given the tensor's memory.

**Fix.** Every key gets its first tensor back, if that has the saved values. **Still open** for a tie that the script makes later. Saving such ties was weighed: with `old, new = new, STAGES[k]`, a worker that took a copy would lack a tie that the others have, and a sound job would fail its save.

**Cost.** None.

**Test.** `test_an_object_goes_on_after_a_load_as_if_unbroken`, case `Tied`. Its case `TiedLater` is expected to fail.
