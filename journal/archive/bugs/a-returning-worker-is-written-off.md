# A worker's residual was written off while it was coming back

**Fixed.**

**How it showed.** It had been reported, and is now reproduced. A restarted worker was fetching the model when `write_off_after` ran out, counted from its
death. It came back with a whole residual, which had been written off.

**Cause.** The member that writes absentees off never heard of it: a returning worker polls any member.

**Fix.** While its caller is in `join`, a step or `catch_up()`, an absentee tells the ring's first member so, eight times in each `write_off_after`. One
whose link is slow does not. A new first member waits half of that time before it writes anyone off.

**Test.** `test_a_worker_that_is_on_its_way_back_is_not_written_off`.

**Cost.** One new query. A worker that keeps trying and never gets back keeps its residual, and so keeps checkpoints from being exact.

**Attack.** It was read, and its test repeated under load. No flaw was seen: it can only put a write-off off.
