# A worker whose name was taken returns once its namesake has left

**Open.**

**Found by.** A black-box check at 02a09384.

**How it showed.** A worker was frozen, and a second process took its name, trained and left. The first woke, took a copy, and counted in 46 more steps, in three runs of three. The guarantees say that a gradient never counts "if another process has taken its worker's name". Its gradients were fresh, and no sum was wrong. If the second stayed, the first did not return.

**Cause.** `check_listing` in `worker/mod.rs` sees only the latest view, which lists nobody of that name.

**Fix.** None has been tried. The guide could say "while another process has".

**Test.** `test_a_replaced_worker_stays_out_once_its_namesake_has_gone` is expected to fail.
