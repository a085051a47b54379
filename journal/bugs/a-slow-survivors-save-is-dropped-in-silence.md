# A slow survivors' save was dropped in silence

**Fixed.**

**Found by.** A black-box check of saves at 02a09384.

**How it showed.** A healthy bucket needed 280 s. The agents killed the uploading survivor after 178 s, and the job went back from step 80 to 58.

**Cause.** The survivor stopped waiting after twelve deadlines, and then reported that it was stuck.

**Fix.** A survivor that is saving is not stuck, and `quorum_timeout` does not end it. Its limit is `RINGSUM_SAVE_OVERDUE`, as for any save. It logs its start, and why it gives up.

**Cost.** On storage that hangs, the restart comes after 900 s and not 120. After a save of over a second, it comes up to one refusal of the ring later, which is 6 s or more.

**Test.** `test_survivors_neither_end_nor_say_that_they_are_stuck_while_they_save`, `test_survivors_give_up_aloud_once_their_save_is_overdue`.
