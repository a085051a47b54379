# A whole draft that a preemption left blocks later saves on a disk with room for two

**[Since fixed](../waits-in-vain.md#a-draft-that-takes-the-next-saves-room)** for a name that holds an earlier save. A tester's lead, shown with a planted draft and a function that has room for two files. It was not run on a real full disk.

**How it shows.** The last save and the draft take all the room, so each later save of that name raises `SaveFailed`. Nothing is lost, but nothing is saved either.

**Cause.** A whole draft is deleted only by a later save that succeeds. A save that fails keeps it, and moves it to another hidden name, so the path in the preempted run's error no longer led to it.

**Attempt.** The failed save deleted whole drafts too. That destroyed the newest checkpoint, which is promised to be kept, for a save that had failed and might fail again. It was undone.

**What changed.** The writer of a failed save logs where each such draft now is: `test_a_failed_save_names_an_earlier_whole_draft_that_takes_room`.

**Test.** `test_a_whole_draft_of_a_new_name_blocks_no_later_save`, expected to fail.

**Attacked**, with a planted draft on a real full disk, for a file, a folder and a merge. The last save and the draft were kept, the latest warning named the draft's place, and a save succeeded once that was deleted. No fault was found.

**A new name.** Its draft now also makes room if the folder holds the save that this run resumed from, [as its label shows](each-restart-keeps-one-more-save.md):
`test_a_draft_of_a_new_name_makes_room_for_a_run_that_resumed_from_beside_it`. It still stays where saves have no labels, and if that name is never saved again.
