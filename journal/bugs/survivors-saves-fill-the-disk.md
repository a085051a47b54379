# Survivors' saves filled the disk

**Fixed.**

**Found by.** A black-box check of saves at 02a09384.

**How it showed.** One of two workers froze six times between two checkpoints. The other saved each time, and the job's next save failed for lack of room.

**Cause.** An offer went only after a confirmed checkpoint, which the offers left no room for.

**Fix.** A run drops all its offers but the latest whole one. One file, created if absent, decides between that and a launch that is adopting the offer. See [the design](../the-survivors-save.md).

**Test.** `test_a_ring_that_sticks_again_and_again_leaves_only_its_last_save`, `test_a_save_that_fails_makes_room_but_keeps_the_survivors_whole_one`, `test_a_launch_never_adopts_what_a_woken_run_removes`.
