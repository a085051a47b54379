# A load unties a tensor that an object has under two keys

**Found by.** An attempt to break an earlier fix.

**How it showed.** After a resume, a change to one no longer showed in the other.

**Cause.** Only one key was given the tensor's memory.

**Fix.** Every key gets its first tensor back, if that has the saved values. Later ties are saved too, [as one worker sees them](../../loading-a-scripts-objects.md).

**Cost.** See that design.

**Test.** `test_an_object_goes_on_after_a_load_as_if_unbroken`, cases `Tied` and `TiedLater`.
