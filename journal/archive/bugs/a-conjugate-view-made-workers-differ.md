# A conjugate view made the workers differ

**Found by.** An attempt to break the load of objects.

**How it showed.** With a `.conj()` view in an object's state, one kill ended a job of two workers.

**Cause.** The check hashed the view's raw memory, and the restart had a resolved copy.

**Fix.** Such a view is resolved first.

**Cost.** One more look at each tensor that is hashed.

**Test.** `test_a_conjugate_view_compares_as_the_copy_that_a_load_gives`.
