# After one restart of the store, a run from step 0 could overwrite an unfinished run's checkpoint

**Fixed**, and **given up** if the one member that knew has died. A tester of operations found it.

**How it showed.** The coordinator was restarted at step 50, or etcd wiped. The ring restored its view, and confirmed 80 more saves. All workers were killed at
step 840. A relaunch that did not resume wrote step 10 over that, and exited 0.

**Cause.** The run's note, which says that there is a checkpoint, was written at the first one, and by rank 0 once in each ring. A view that is put back is the same ring.

**Fix** (`node/run_note.rs`). The two members that watch the store read the note with the view, and so does whoever has just restored that. They learn of the checkpoint from it,
whoever took it, and write it again if it is missing.

**Test.** `test_word_of_a_checkpoint_is_put_back_in_a_store_that_has_lost_it`.

**Cost.** One more read a second for each job.

**Attack.** The first script is refused on both stores. But if only a member that does not watch had taken a checkpoint, by `state_dict()`, and the store forgot before a watcher had
read that after the next step, the word was lost. So the member whose write told the store now keeps the note up too, at one more read in 2 s
(`test_so_it_is_by_the_member_that_took_it_if_no_watcher_has_learnt_of_it`).

**Left.** A store that forgets once the job is dead knows nothing of it, [as before](a-backup-hides-an-unfinished-run.md). So it is if the one member that knew has died, and the store forgets
before a watcher has read that word after the next step. A tester of the fix showed that the next launch starts from step 0 (`test_so_it_is_if_the_member_that_took_it_has_died`, expected to fail).
A watcher does not adopt word from the round under way, since that may yet be withdrawn, and putting it back would refuse a launch that has no checkpoint.

**Given up.** It was tried: the first `state_dict()` gave word that watchers adopt at once, and waited 3 s for them. That test passed. But a job that died in its first save could no longer start again, though it had nothing to load
(`test_a_job_that_dies_in_its_first_save_starts_again_and_in_its_second_must_resume` and `test_a_first_save_must_be_resumed_from_once_it_is_in_place_and_no_sooner` failed). It was undone.
Word that members pass to one another, and can take back, would be a new message of the protocol. That was not tried.
