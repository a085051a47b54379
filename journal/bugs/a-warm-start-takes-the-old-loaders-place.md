# A warm start takes the old loader's place

**Partly fixed. A fix caused it.**

**Found by.** A test of the fixes to the frameworks, on real processes.

**How it showed.** An Accelerate script loaded a pretraining checkpoint, prepared other data, and left out its first two epochs, in silence.

**Cause.** [A late loader takes up a saved place](a-loader-prepared-after-load-state-starts-again.md) if their sizes fit, and a checkpoint of 0.3.0 has no sizes.

**Fix.** A place with no size goes only to a loop that names its stage. Left: other data of exactly the saved size, in a loop with no name. `loader.resume_at(0)` avoids it, and now drops the saved place, which had the next restart refused. The earlier fix stays, since the bug that it mends needs only a kill.

**Cost.** A late, unnamed loader still starts again once, from a checkpoint of 0.3.0.

**Test.** `test_an_unnamed_late_loader_takes_no_place_whose_size_is_unknown`; xfail `test_a_warm_start_on_other_data_of_one_size_begins_at_its_start`
