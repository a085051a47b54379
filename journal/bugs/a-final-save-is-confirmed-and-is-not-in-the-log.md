# A save was confirmed that the folder did not have

**Fixed.**

**Found by.** A black-box check of saves at 02a09384.

**How it showed.** A job lost its quorum briefly, and was later suspended. Meanwhile a launch was refused for its config. The woken job logged step 273 as `final` and exited 0, and the folder had step 20. `ringsum save` was misreported alike.

**Cause.** The launch entered the survivors' save in the log before its own checks, under the live run's next serial. The confirmation compared only the run and the serial.

**Fix.** A launch stores that entry only after its checks. A confirmation compares the entry's name and files, and saves again if they differ. See [the design](../the-survivors-save.md).

**Test.** `test_a_launch_that_fails_does_not_have_a_later_save_confirmed_in_vain`, `test_every_reader_finds_every_save_that_was_reported`.
