# A restart deleted a confirmed save, since the member that it asked had not heard of it

**Fixed.**

**How it showed.** A tester suspected it from reading. Five of six members were late, and were skipped while rank 0 saved. A restart's set-up then deleted that file, with no warning.

**Cause.** Each member notes a save when its own script comes to it, and a restart read the notes of one, at random. Those of repeated calls were read likewise.

**Fix.** It asks up to eight at once, and takes all that any of them knows, with the longest log.

**Test.** `test_a_restart_deletes_no_save_that_only_some_members_have_heard_of`, in `tests/test_kept_saves.py`.

**Cost.** Eight answers in place of one, and 1 s more for each question while one of the eight is silent. The protocol is the same.

**What is left.** All who answer may lag: the rest may be silent, or not among the eight. If a tenth of a large ring lags, the second has one chance in a hundred million. Under `ringsum run` the launcher has the names too.
