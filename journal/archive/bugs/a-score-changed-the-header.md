# A score that moved a tensor made the workers differ

**Found by.** An attempt to break an earlier fix.

**How it showed.** A score replaced an object's tensor by an equal one. The workers that had scored then saved another header.

**Cause.** They no longer took it for the object's first.

**Fix.** Whatever work leaves under a key stands for what was there.

**Cost.** See [the design](../../loading-a-scripts-objects.md).

**Test.** `test_an_object_goes_on_after_a_load_as_if_unbroken`, case `MovedByAScore`.
