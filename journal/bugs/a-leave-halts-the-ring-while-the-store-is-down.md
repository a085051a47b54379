# While the store is down, one `leave()` halts the ring

**Partly fixed.**

**Found by.** A black-box check at 02a09384.

**How it showed.** The coordinator was down for 18 s, and four workers trained on. One called `leave(60)`, and the other three stood still for 17 s, until the store was back. They did so in three runs of three, and not if it left afterwards. `take_copy()` did the same in one run.

**Cause.** The leaver relays one round and steps out (`step_out` in `consensus/leaving.rs`). That stops the ring, and the next needs the store. Admissions and write-offs first ask whether the store is up, and a leaver does not.

**Fix.** A leaver relays until it, or a neighbour, has found that the store takes a write. If its time runs out first, it closes, and the ring stands still as after any death. `take_copy()` still stops the ring without that test.

**Cost.** A leaver's first round waits for one test of the store, for at most 1 s. With no such limit, a silent store held the others up for 4 to 5 s.

**Test.** `test_the_others_train_on_while_a_leaver_waits_for_the_store`, and the scripts `a_leaver_relays_while_the_store_takes_no_writes` and `a_leaver_that_cannot_reach_the_store_hands_over`.
