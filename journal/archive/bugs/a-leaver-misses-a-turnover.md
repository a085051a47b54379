# A leaver took a turnover for the job's end

**Fixed.**

**How it showed.** Once in about 1,000 drawn leaves amid crashes, `leave()` returned `False` and wrote its residual off, while the job went on and waited to inherit it.

**Cause.** The leaver had missed the view that let it go, so it was still in its last ring. Once every other member of that ring had left or died, it concluded that nobody could inherit.
But those members had been replaced one by one, in rings that it had not heard of.

**Fix.** A leaver that still holds a residual now reads the store, in a call that begins after it has found them all gone. Only its own view there means that the job is over.
A later view it follows, as any evicted worker does. If the store is down, empty or in doubt, it keeps asking until the call's usual limit.

**Test.** The script `a_leaver_that_misses_a_turnover_asks_the_store` lost the residual on 156 seeds of 200, and now on none of 2,000. The simulator holds every drawn leave to the same promise, and `scripts/plant-bugs` undoes the fix.

**A second case.** A leaver that was cut off for 6 s gave up, as any other call does, however much time it had left. While members are silent and not dead, it now tries until its own timeout, or `write_off_after` if that is sooner.
`a_leaver_that_is_cut_off_tries_until_its_own_deadline` cuts it off before and after its view: all 100 schedules lost the residual, and now none does.

**A third.** One that was evicted before it had stepped out had to replay its way back in, and gave up if the members no longer held those steps: in 26 schedules of 50.
Its version is settled in the view, so it needs no round. It now asks, by the way of an admission, to be listed as having left, and heirs fetch from it as from any leaver.
`a_leaver_that_is_too_far_behind_to_replay_hands_over_from_outside` tests that. A test on real workers then showed that a leaver may be admitted before it finds those steps gone. It then steps out at once.
With no `state`, a worker that finds them gone before `leave()` is called has already failed, and keeps its files for a restart. A leaver still gives up, aloud, if its residual has damage that no view has announced, since only a member can announce that.

**Also checked.** A leaver that is killed in its hand-over, as at the end of `--grace`, is an absentee until `write_off_after`. Nothing is silent or counted twice there:
`test_what_a_killed_leaver_has_left_is_written_off_once_and_never_comes_back`, and the script `a_leaver_that_is_killed_in_its_hand_over_is_written_off_once`.
