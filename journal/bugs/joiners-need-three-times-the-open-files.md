# Joiners need three times the open files

**Open.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** A job grew from 4 workers to 40. A member had 360 files open, where the guide says 100. With a limit of 125, healthy workers were evicted.

**Cause.** Each request in flight takes a connection of its own, which is kept for 10 s, and a member accepts any number.

**Fix.** None has been built yet. Each pair should share one connection, or a member have a budget.

**Test.** `test_a_joiner_costs_a_member_two_open_files` is expected to fail.
