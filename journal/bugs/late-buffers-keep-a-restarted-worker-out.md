# Late buffers kept a restarted worker out

**Fixed. A fix caused it, and it was never released.**

**Found by.** A test of the fixes to saves, on real processes.

**How it showed.** A task registered `mean` and then `istd`. A restarted worker differed at every save, and left with code 70.

**Cause.** The [fix for late buffers](late-statistics-make-checkpoints-that-cannot-be-resumed.md) made them in sorted order, so its `state_dict` had another order than the others'.

**Fix.** They are made in the order of the saved state.

**Cost.** None.

**Test.** `test_buffers_that_a_task_has_added_come_back_in_their_order`
