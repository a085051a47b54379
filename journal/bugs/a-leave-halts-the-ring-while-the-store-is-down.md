# While the store is down, one `leave()` halts the ring

**Open.**

**Found by.** A black-box check at 02a09384.

**How it showed.** The coordinator was down for 18 s, and four workers trained on. One called `leave(60)`, and the other three stood still for 17 s, until the store was back. They did so in three runs of three, and not if it left afterwards. `take_copy()` did the same in one run.

**Cause.** The leaver relays one round and steps out (`step_out` in `consensus/leaving.rs`). That stops the ring, and the next needs the store. Admissions and write-offs first ask whether the store is up, and a leaver does not.

**Fix.** None has been tried. A leaver could go on relaying until the store answers, or its time is up.

**Test.** `test_the_others_train_on_while_a_leaver_waits_for_the_store` is expected to fail.
