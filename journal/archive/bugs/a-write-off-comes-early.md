# A residual was written off before `write_off_after`

**Fixed.**

**How it showed.** In one of 50,000 rough simulated schedules. A worker was evicted, admitted and evicted again. The first
member had missed the view in between, and timed the absence from the first eviction. The loss was announced.

**Cause.** An absence was taken to be unbroken if two views that a worker entered both listed it.

**Fix.** After a view that it has missed, a worker times every absence afresh.

**Test.** `an_absence_is_timed_afresh_after_a_missed_view`.

**Cost.** A write-off may come later.

**Attack.** Only read.
