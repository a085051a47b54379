# A NumPy time made every checkpoint unreadable

**Fixed.**

**Found by.** A black-box check of saves and loads at 02a09384.

**How it showed.** With a `datetime64` in nanoseconds in `state=`, saves were confirmed, and every resume and export failed. A `timedelta64` lost its unit.

**Cause.** A scalar was rebuilt by its type, which has no unit.

**Fix.** It is rebuilt by its dtype. That also opens the checkpoints that were already written.

**Cost.** None.

**Test.** `test_a_numpy_time_comes_back_with_its_unit`
