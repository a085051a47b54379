# A resume cuts off a shared tensor that an object has put aside and taken back

**Open.** A fix caused it.

**Found by.** An independent attempt to break the latest fixes.

**Cause.** `FirstTensors` forgets a tensor that has once left.

**Fix.** None has been tried.

**Test.** None yet.
