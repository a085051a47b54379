# An overloaded member is evicted along with the silent

**Fixed.**

**Found by.** A script in the simulator.

**How it showed.** When three of 30 froze, a member that was short of a core was evicted as silent too, in 20 schedules of 100.

**Cause.** A member that nobody suspects got a quarter of `heartbeat_timeout` to report, in case all its neighbours had gone silent with it.

**Fix.** A member that has a link to one that is slow to report now says so. The ring then waits for the report, for that neighbour's verdict, or for `heartbeat_timeout`. None of 1,000 schedules fails.

**Cost.** The reports have one more set, and such a view change takes as long as the slow member.

**Test.** The script `an_overloaded_member_keeps_its_place_when_a_tenth_of_the_ring_goes_silent`.
