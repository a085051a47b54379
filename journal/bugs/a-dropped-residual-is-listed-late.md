# With the store down, a dropped residual is listed late

**Fixed.** A check on real processes saw one that was never listed, with the store frozen until the job ended.

**Cause.** A member that drops part of its own residual logs that at once. But only a new view puts it in everyone's `write_offs`, and a view needs the store.
A ring that closes first lists it as it closes, so a script that looks before that misses it.

**Fix.** Every member learns of the drop from the step's result, and then reads the store to see whether a view can be written. If that read fails, it lists the drop at once.

**Cost.** The view lists it again when the store is back. We do not hide that entry, since it looks just like a later loss of the same worker's.

**Test.** `test_a_late_workers_dropped_residual_is_listed_though_the_store_is_down` looks before and after `close()`.
