# A free place keeps a stuck ring from its restart

**Fixed.**

**Found by.** A black-box check of the launcher and the fleet at 02a09384.

**How it showed.** After a drain, two of three hosts went silent and two new ones came. Three healthy hosts made no step in 130 s.

**Cause.** A stuck ring was restarted only if every seat was accounted for, and one newcomer had taken the drained seat in place of a silent one.

**Fix.** A stuck member is proof enough that its ring has stopped, so seats may stay silent or free. Enough hosts must be left.

**Cost.** None.

**Test.** `test_a_free_place_does_not_keep_a_stuck_ring_from_its_restart`.
