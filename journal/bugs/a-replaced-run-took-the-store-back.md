# A replaced run took the store back

**Fixed. A fix caused it, and it was never released.**

**Found by.** An independent attempt to break the fixes of the ring.

**How it showed.** On an etcd that is always doubted, a frozen run of generation 1 was replaced by a new launch. It woke, overwrote the new run's view, and trained. Both committed for a while, and then the new run died.

**Cause.** The first [fix for backups](a-backup-of-the-store-ends-a-later-run.md) took a view of a smaller generation for an earlier run. But each launch by hand counts from zero, under one id.

**Fix.** Only a run that the view lists by its id counts as earlier.

**Test.** `a_doubted_store_shows_a_run_that_it_has_been_replaced_whatever_its_generation`.
