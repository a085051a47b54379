# With the store down, a dropped residual is listed late

**Open.** A check on real processes saw one that was never listed, with the store frozen until the job ended.

**Cause.** A member that drops part of its own residual logs that at once. But only a new view puts it in everyone's `write_offs`, and a view needs the store.
A ring that closes first lists it as it closes, so a script that looks before that misses it.

**To try.** Every member learns of the drop from the step's result, and could list it then. The view would have to keep from listing it twice. Not built.

**Test.** `test_a_late_workers_dropped_residual_is_listed_though_the_store_is_down` passes after `close()`, and is expected to fail before it.
