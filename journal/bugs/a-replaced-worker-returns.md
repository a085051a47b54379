# A worker whose name was taken returns once its namesake has left

**Partly fixed.**

**Found by.** A black-box check at 02a09384.

**How it showed.** A worker was frozen, and a second process took its name, trained and left. The first woke, took a copy, and counted in 46 more steps, in three runs of three. The guarantees say that a gradient never counts "if another process has taken its worker's name". Its gradients were fresh, and no sum was wrong. If the second stayed, the first did not return.

**Cause.** `check_listing` in `worker/mod.rs` sees only the latest view, which lists nobody of that name.

**Fix.** A side effect of giving a closed worker's place a timer: the namesake now stays listed, so the first worker sees it and ends. Once the namesake is written off, after `write_off_after`, the first can still return. The guide could say so.

**Test.** `test_a_replaced_worker_stays_out_once_its_namesake_has_gone`. Its case after the write-off is expected to fail.
