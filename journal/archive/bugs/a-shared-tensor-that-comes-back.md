# A resume cuts off a shared tensor that an object has put aside and taken back

A fix caused it.

**Found by.** An independent attempt to break the latest fixes.

**How it showed.** After a resume, the tensor's other holder kept its first values.

**Cause.** `FirstTensors` forgot a tensor that had once left, so that all workers would agree.

**Fix.** [It keeps no history](../../loading-a-scripts-objects.md), and one worker's view is saved.

**Test.** `test_an_object_goes_on_after_a_load_as_if_unbroken`, case `PutAside`.
