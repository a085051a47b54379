# SIGTERMs that came a step apart saved nothing

**Fixed.**

**Found by.** A model that ran jobs under faults.

**How it showed.** Three workers left one by one, and the last had no quorum.

**Cause.** A round counted only its own signalled notes, though the ring still had the worker that was leaving.

**Fix.** The state has the signalled workers until they are out of the ring. None leaves in the first round that hears of its signal.

**Cost.** A worker may leave one round later.

**Test.** `test_sigterms_that_come_steps_apart_add_up_to_a_pause`.
