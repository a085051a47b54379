# A leaver with an old model was told to save it

**Fixed.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** One worker called `leave()` at step 60, and stayed for the quorum. The other left at step 160. Both were told "Save this worker's model".

**Cause.** The verdict did not ask whether steps with gradients had passed since the call.

**Fix.** Only a leaver that has missed none raises `RingDead`. Any other returns `False`.

**Test.** `test_only_the_leaver_that_has_the_last_step_is_told_to_save`, and the simulator's promise `checkpoint`.
