# `RINGSUM_START_OVER=false` gave leave to start over

**Fixed.** The tester of the operator's tools found it.

**How it showed.** A launch with `false` or `no` there did not find its checkpoint, was not refused, and saved step 5 over step 100.

**Cause.** Every value but `0` counted as `1`.

**Fix.** Only `1` and `always` count, as the guide says.

**Test.** `test_no_other_word_gives_leave_to_start_over`.

**Cost.** A launch with `true` is refused as one with no value is. The error says to give `1`.

**Attacked.** The first case is now refused. No script, test or guide here gives leave by another word than those two.
